# Sealed orders

A member that also trades could read a rival's order and buy first. In the simulator the victim got 0 fills of 200, and the audit passed. With no liar, seat 1 beat
seat 2 in 400 of 400 dead heats. Ordering rules alone (streams first, a lot among seats, two routes) raised the victim to between 84 and 131. Only sealing gave 200.

## The key

| Option | Why not |
|---|---|
| Each sealer deals shares of each key, under secrets that it has with each member | It needs no keys for the group. But a sealer who is also a member can deal shares that open only with its own, and then choose: a free option. Checking shares costs 117 µs an order. |
| MACs in place of the envelope's signature | Member *j* cannot check MAC *j*, so it could not tell a spoilt copy from the real one. |
| **Four locks, each held by all but one member** | Chosen. A part counts when two members give the same, so no one member has a say. The price is dealing in each epoch, and that any two members can read. |

## When a seal opens

The trial sent parts beside the votes, and logged them apart. The first real form (a272e3e) put them in the vote blocks and had the next commit open the seal. That cost one more sync,
and made replay, catching up and handovers free. It also gave each wave a third round and a second header: the taker's p99 on the benchmark machine went from 82 to 129 ms.
So the commit that orders a seal now waits for the parts in the votes, and opens it at once (41b0e5f).

## What the liars found

Someone who had written none of this then wrote thirteen liars (3590609). On 12 seeds:

| Hole | The victim's fills | Cure | After |
|---|---|---|---|
| A broker with no locks sent plain, and the member on its route could withhold them | 36 of 48: every first race was lost | The broker keeps the order, and asks by every route | 48 |
| An opened order waited in the line of the seat that ordered it, which that seat could fill | 3 of 12, though these were first races too, so the cause is not isolated | Small opened requests never wait. A block holds 256 seals, down from 1,024, to bound that and the cost of new sealers. | 12 |
| Seals of two rounds in one commit drew lots together, though the later sealer might have read the earlier | Found by reading. The liar that shows its block to one member never managed it. | Rounds are marked | |
| The member on the claim's route held it for 8 ms and cancelled | 30 of 48 | Claims go by two routes | 61 of 64 |
| A member dropped only seals. Its route answered other requests, so the broker stayed on it. | 4 seeds of about 320 lost an offer to its expiry | Only a taker's answer vouches for a taker | 2 races of 4,000 |

Making brokers learn locks sooner, by having every gateway ask on, slowed two failover drills: p99 from under 248 to 273 ms. Undoing that restored them. The likely cause is that asking for
locks opens the backup links by accident. That was not confirmed.

## Not solved

The trial gave the victim every fill against a liar that cancels on seeing the claim. These liars skip the gap between waves and sign up to 3 ms late, and win 2 to 8% of 4,000 races: the claim's
other member has already signed that round. Running every cancel a round later would shrink that, but cancels must not get slower. So only a market's [own delay](136-a-delay-for-cancels.md) closes it.
The limit for those rows was briefly widened to fit, and then put back, so `sim --fairness` fails on them.

A member that drops seals also teaches the broker's and the client's timeouts to grow: 170, 260, 470 and 760 ms in four races. It learns nothing by that, but the victim can be late.

[docs/fairness.md](../docs/fairness.md) has the figures.
