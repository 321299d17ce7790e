# Runs of the checks

Each section names the code that it ran on. [141](141-runs-from-outside.md) and [195](195-the-outside-check-of-format-3.md) have earlier runs.

## The outside check of format 4

These are 23 runs of `harbourline-check run` on format 4, with 471,731 actions and 105,094 fills, built with `--profile quick`. The programs last changed at `1993558`, which differs from `300ef26` by one line of the ledger.
**Five runs failed.** None showed a loss, a fork, a split fill or a wrong balance. The first 14 ran three at a time on 12 cores of an overloaded machine, and those that failed were run again with more cores.

- **Four broke a 10 s limit**, with no outage to excuse it. A starved network can hold a lock, a doubt or a cross for longer than that.
- **Seed 9406** showed a ring of two sweeps. In the record, one of the two waits began and ended within one commit, so the check blamed the wrong holder.
- **Seed 9412** had a repeat answered as `private`. It came after the action was forgotten, and showed no pass, [as the API allows](../docs/api.md). Both checks now allow for these cases.

**Formats 3 and 4 have not been checked from outside on separate machines, with power cuts or packet loss, or at peak load.** [An earlier one was](141-runs-from-outside.md#the-last-release).

| Commit | Seed | Options | Cores | Peers | Actions | Fills | Checks broken, and how often |
|---|---|---|---|---|---|---|---|
| 300ef26 | 9401 | `--operators --one-liar --seconds 100 --rate 30` | 4 | 20 | 21,906 | 3,785 | None |
| 300ef26 | 9402 | `--operators --seconds 100 --rate 20 --delay-ms 30 --spread --checkpoint-kib 256` | 4 | 20 | 15,865 | 2,626 | None |
| 300ef26 | 9403 | `--private --operators --seconds 130 --rate 20 --checkpoint-kib 256` | 4 | 20 | 22,536 | 4,013 | None |
| 300ef26 | 9404 | `--operators --seconds 100 --rate 15 --assets 10` | 4 | 40 | 15,802 | 2,517 | pending at most 10 s (4) |
| 300ef26 | 9405 | `--calm --seconds 80 --rate 40 --delay-ms 40` | 4 | 20 | 19,311 | 3,455 | pending at most 10 s (1) |
| 300ef26 | 9406 | `--one-liar --seconds 160 --rate 30 --checkpoint-kib 64` | 4 | 20 | 32,943 | 6,036 | no deadlock (1) |
| 300ef26 | 9407 | `--seconds 80 --rate 6 --group-fault group-clocks-back --spread` | 4 | 20 | 19,499 | 7,949 | None |
| 300ef26 | 9408 | `--seconds 80 --rate 6 --assets 4 --group-fault all-clocks-back` | 4 | 16 | 17,099 | 6,695 | None |
| 300ef26 | 9409 | `--seconds 80 --rate 6 --assets 4 --group-fault all-clocks-ahead` | 4 | 16 | 16,595 | 6,244 | None |
| 300ef26 | 9410 | `--one-liar --seconds 60 --rate 150 --nibblers 40 --assets 4 --checkpoint-kib 512` | 4 | 16 | 19,940 | 4,254 | None |
| 300ef26 | 9411 | `--operators --one-liar --seconds 80 --rate 20 --delay-ms 10 --group-fault group-cut` | 4 | 20 | 12,984 | 1,702 | pending at most 10 s (19), no lasting doubt (3), crossed books clear (140) |
| 300ef26 | 9412 | `--private --seconds 80 --rate 40 --spread` | 4 | 20 | 17,809 | 3,063 | accounts are private (1), pending at most 10 s (23), crossed books clear (41) |
| 300ef26 | 9413 | `--seconds 80 --rate 6 --assets 4 --group-fault group-clocks-ahead` | 4 | 16 | 13,372 | 4,168 | None |
| 300ef26 | 9414 | `--seconds 80 --rate 6 --assets 4 --group-fault all-clocks-ahead-for-good` | 4 | 16 | 20,100 | 8,331 | None |
| 300ef26 | 9405 | `--calm --seconds 80 --rate 40 --delay-ms 40` | 12 | 20 | 18,910 | 3,641 | None |
| 300ef26 | 9412 | `--private --seconds 80 --rate 40 --spread` | 12 | 20 | 22,081 | 4,204 | None |
| 1993558 | 9401 | `--operators --one-liar --seconds 100 --rate 30` | 10 | 20 | 22,599 | 4,055 | None |
| 1993558 | 9402 | `--operators --seconds 100 --rate 20 --delay-ms 30 --spread --checkpoint-kib 256` | 7 | 20 | 16,094 | 2,725 | None |
| 1993558 | 9403 | `--private --operators --seconds 130 --rate 20 --checkpoint-kib 256` | 7 | 20 | 23,742 | 4,239 | None |
| 1993558 | 9404 | `--operators --seconds 100 --rate 15 --assets 10` | 10 | 40 | 17,480 | 2,943 | None |
| 1993558 | 9406 | `--one-liar --seconds 160 --rate 30 --checkpoint-kib 64` | 10 | 20 | 37,077 | 7,185 | None |
| 1993558 | 9410 | `--one-liar --seconds 60 --rate 150 --nibblers 40 --assets 4 --checkpoint-kib 512` | 7 | 16 | 33,711 | 8,959 | None |
| 1993558 | 9411 | `--operators --one-liar --seconds 80 --rate 20 --delay-ms 10 --group-fault group-cut` | 7 | 20 | 14,276 | 2,305 | None |

| Check | Operations checked |
|---|---|
| answers are proven | 1,911,606 |
| one history | 2,881,474 |
| once, as signed | 2,694,305 |
| answers outlive restarts | 1,536 |
| a retry runs once | 27,990 |
| refusals change nothing | 161,183 |
| answers tell all | 10,955 |
| nobody pays nobody | 13,890 |
| true at once | 43,631 |
| whole means whole | 7,835 |
| no receipt lost | 402,656 |
| offers stay fillable | 31,818 |
| gone means gone | 77,255 |
| markets are sheltered | 56 |
| assets conserved | 891,361 |
| no double spend | 884,816 |
| no overfill | 433,630 |
| all legs or none | 464,889 |
| no fill undone | 478,724 |
| nothing after a cancel | 65,811 |
| cancel-all closes all | 129,591 |
| stop means stop | 459,507 |
| offers expire | 1,837 |
| revoked means revoked | 548 |
| the switch fires | 548 |
| claims in order | 357,338 |
| queues end | 42,718 |
| best offer first | 19,205 |
| one rival wins | 6,972 |
| dead heats are even | 603 |
| sweeps are retried | 108 |
| groups are in reach | 68,905 |
| no deadlock | 4,664 |
| limits kept | 431,471 |
| no barred trade | 253,086 |
| no stale read | 126,212 |
| accounts are private | 157,324 |
| pending at most 10 s | 547,686 |
| no lasting doubt | 24,745 |
| crossed books clear | 106,306 |
| time is not ahead | 880,091 |
| history is whole | 2,300,513 |
| disputes can be proved | 437 |
| handovers as approved | 58 |
| retired keys mislead none | 40 |
| groups keep working | 200,836 |
| the network recovers | 7,795 |

## Races against a member that trades

`harbourline sim --fairness --seeds 920000..921000` races one trader for an offer against each liar, with other traffic, as an ioc, fok, take or sweep.
It exits 1 if the trader loses any race, or if a seat's share of dead heats is outside 45 to 55%. Links take 0.1 to 2 ms, or 40 ms between sites.
The first table is of format 3, at `421c4e9` or before, in one room. Parts now go [under masks](../docs/protocol/sealing.md).

| The liar | Its name in a [replay](../docs/testing.md) | Fills of 4,000 |
|---|---|---|
| None | | 4,000 |
| Buys first, on the order's route or off it | `jump` | 4,000 |
| The same, signing late, adding rounds, or showing its block to one member | `jump-late`, `jump-padding`, `jump-baiting` | 4,000 |
| The same, with its seat's allowance used up | `jump-burying` | 1,000 of 1,000 |
| The same, and then signs the round again; or orders the seal in a void block | `jump-twice`, `jump-voiding` | 240 of 240 in format 5, and 40 of 40 between sites |
| Gives false parts or none, orders bad seals, or deals bad locks | `false-parts`, `no-parts`, `bad-seals`, `bad-deals` | 4,000 |
| Drops seals | `drop-seals` | 4,000 |
| Cancels on seeing the claim, on its usual route and off it | `last-look` | 4,000 |
| Also holds the claim for 8 ms | `hold-claims` | 4,000 |
| Either of those, or cancels on seeing the order open, with a delay of 50 ms | `tip-off`, for the last | 4,000 |

With no delay the trader filled only **3,345** against `tip-off`. That is a known issue, so its race is a test that is expected to fail, and no part of this command.

These tricks are raced with the delay that founding sets, in one room and between sites. The trader filled all 40 races of each kind in both (`--seeds 0..40`).

| The liar, on seeing the order open | The trader's order |
|---|---|
| Cancels all, sets its switch for no time, or funds one of the replacements that it keeps sending | Any |
| Cancels all, or trades past its own offer | A sweep whose home is a third group |
| Cancels all | One that waits for a cross behind a late stream, or meets 1,100 of its owner's offers |
| Cancels all, or sells first | A replacement that crosses |

In 8,000 dead heats each, seat 0 won 50.4% against seat 1 and 49.7% against seat 2, and seat 1 won 50.5% against seat 2. Seat 3 is on no route. The [outside checker](../docs/promises.md) also runs dead heats, on real peers.
The mean wait was 33 ms with no liar, 59 against `no-parts` and 116 against `drop-seals`.

On 12 real peers on one machine the trader filled all 4 races against each of the first nine liars. `bad-deals` and the three that cancel were not run on real peers.

## The simulator

At `a8a0dfc`, 20,000 fresh seeds ran with every kind of fault. One failed, and showed [a bug that is fixed](bugs/sim-post-only-closed-as-self-trade.md).
Five at a time on a busy machine, a thousand took 66 to 138 s.

At `337e18d` all 48 planted bugs were found, the rarest at seed 522, and seeds 0 to 1,999 passed with none.

At `d391ebd`, in the simulated hour with a member or group away, the largest log with its checkpoints stayed under 190 KB, and the heap of all 16 peers under 31 MB.

## What an audit costs

At `e6dfbf3`, on two threads of a busy 32-core machine, one copy of a history of 1.6 million actions, 265,000 fills and
6.1 million records took 9.6 s and 650 MB. That is 11 µs of CPU an action. The history came from
`harbourline replay gen:assets=2,traders=1200000,rate=20000,fills=4500,resting=400000,seconds=60`.

A summary takes about 26 bytes for each fill, 33 for each commit and 40 for each account that changed.

## Which check holds which promise

*Audit* is `harbourline audit` and *sim* the simulator, which runs it. Other names are
tests under `crates/`.

| Promise | A client would see it broken by | Check | Also held by |
|---|---|---|---|
| Anyone can verify an answer and a fill from signed records. | A false signature or proof, a fill with no certificate, or an answer that is in no commit, as a countersigned one was. | answers are proven | audit, `client` vectors |
| A group acts as one process. | Two signed headers for one height. | one history | audit, sim, `replica` |
| An action runs at most once, only as signed, and not at all if it "never ran". A granted key does only what its grant allows. | Two answers to a resend, an effect that nobody signed, or an admission after the admit-by time. | once, as signed | audit, `market` admission |
| A repeat gets the first answer, also after a restart from a checkpoint. If that is pruned, or the action is too old for the ledger and left nothing in history, it is told so. | Another answer, or "never ran", once the whole group has restarted. | answers outlive restarts | sim |
| Of the actions under one client id, one runs, and a retry gets its answer. | Two effects, also of a retry after all the run's faults, or a retry that is answered without the first one's answer. | a retry runs once | sim, `market` tests |
| A refusal changes nothing. | Escrow that stays, or an old order that a refused replacement has ended. | refusals change nothing | audit, `market` tests |
| An answer tells all that its action did, and a replacement's size counts what has filled. | A fill of the old order that the answer leaves out, or two orders that can fill more than the size. | answers tell all | audit, sim |
| Money never goes to an account that nobody can hold. | Such a transfer, or an order with such a fee, that runs. | nobody pays nobody | `market` tests |
| What a certificate says holds at once, through any broker. | Proceeds that are refused as `insufficient_funds`, or as `in_doubt` in a calm time. A later balance that leaves the fill out and does not name it. | true at once | sim, `market` tests |
| Balances that are called whole show no fill by halves. | One that history has before one of the readings, and after another. | whole means whole | `market` tests |
| A revoked trading key does nothing more, even if its grant was held up. | An order of that key that is escrowed after the revocation. | revoked means revoked | audit, `market` accounts |
| A receipt survives any single fault in each group. | A receipt missing from the final history, or an offer closed without cause. | no receipt lost | audit, sim, `cli` replay_faults |
| An offer stays fillable until filled, cancelled or expired. | A take told "gone", and a later cancel that gets size back. | offers stay fillable | sim, `market` claims |
| A claim that is refused early has filled nothing and never will. | An `offer_gone` that was not asked for or has no proof. A `Gone` entry for an open offer, a second entry, or one that excludes a claim which filled. | answers are proven; gone means gone | audit, sim |
| Failing sweeps cannot keep a market's offers from other takers. | An ioc that gets nothing, and has not waited its 1.5 s by default, once the offer's claims show that its market is sheltered. | markets are sheltered | `market` tests |
| Assets are conserved. | A balance that is not the sum of its transfers, trades and fees, or a changed total. | assets conserved | audit, `cli` replay_balances |
| Nobody spends an asset twice. | Payments or open offers beyond what an account holds. | no double spend | audit, `market` orders |
| Fills never exceed an offer's size. | Racing takers who get more than there was. | no overfill | audit, `cli` replay_contests |
| A fill settles all legs or none. | A trade in one group only, or part of a sweep or fok. | all legs or none | audit, sim, `commit` model checks |
| A certified fill is never undone, and completes after healing. | A certificate whose trades are not in both groups at the end. | no fill undone | the same |
| A cancel affects only the remainder, and nothing fills after it. | A trade after the close, or another total than it gave. | nothing after a cancel | audit, `market` closing |
| A cancel-all is acknowledged only once its orders have closed. | An earlier offer that is still open after the acknowledgement. | cancel-all closes all | `market` closing |
| After a stop no earlier order rests or takes on a new fill. A later one is accepted if it is from the same program, or its signer has heard of the stop. | An order, racing or held up, that outlives a cancel-all or a fired switch, or is still listed. Such a later one that is refused as `stopped` or closed. A fill that its answer leaves out. A request of an older form that runs. | stop means stop | sim, `market` tests |
| An offer expires on time. | An offer that is still open after a commit past its expiry. | offers expire | |
| The dead man's switch cancels on time. | An offer that it closes early, or that is still open in a commit after its time. | the switch fires | `market` accounts |
| Claims resolve in certified order. | A gap in an offer's chain, a claim served past the queue, or a trade with no claim. | claims in order | audit, `market` claims |
| A claim queues for at most 1 s. | A claim that is still queued after a commit past that time. | queues end | `market` claims |
| Book claims follow price-time priority, and a replacement goes to the back. | A claim that passes a better or older offer which was free, or an ioc that comes up short of one. | best offer first | audit, sim, `market` matching |
| A race for an offer has a winner, a lone sweep fills, and one of several rival sweeps wins. | A contest with no winner in a calm time, or a loser told "gone" when nobody won. | one rival wins | sim, `cli` replay_contests |
| A dead heat favours no seat. | In calm times, a seat that wins under 45% of its heats with another, and is over four standard deviations from half. | dead heats are even | sim, `seal` |
| A fok or sweep that meets a rival is retried for 3 s. | A refusal as `Contended` with no receipt, or under 2.76 s after it; the last pause may take the rest. | sweeps are retried | `market` tests |
| A fill among sound groups does not fail for want of one, also after their clocks are mended. | A refusal as `GroupUnreachable` in a calm time. | groups are in reach | sim |
| Sweeps never wait for each other in a ring. | Claims that show two or three sweeps each queued behind the next until refused or, in a calm time, until one times out. | no deadlock | sim |
| No fill is worse than the signer's limit. | A wrong price, side, market, offer or fee. | limits kept | audit, `market` orders |
| Nobody trades with themselves, and a post-only order never takes. | Such a trade. | no barred trade | |
| A read is newer than its question. | A wrong nonce, a height that some client had passed, or values that history denies. | no stale read | `client`, `cli` misbehaving |
| An account is served only to its owner and the keys that it has granted, and public records name no account. | An account's bytes in a reply to no pass, to a stranger's, or to a key whose revocation was acknowledged. A trade between two others in an account's history. An owner, a viewing key or a public read that is refused as `private`. | accounts are private | sim, `cli` operating |
| A fill is pending at most 10 s in a group that reaches a quorum of the groups, or as a rule its partners. None is silently lost. | A longer lock in any paying group, or a receipt that never gets its answer. | pending at most 10 s | sim, `commit` faults |
| Nothing is in doubt 10 s after healing. | A health reading that still lists the fill. | no lasting doubt | sim, `commit` faults |
| Offers that cross are matched. | A bid and an ask that both rest across each other for 10 s. | crossed books clear | audit, sim, `market` matching |
| One wrong clock does not move a group's time ahead. | A record dated over 2 s after the client had it, or a commit dated after a later one. | time is not ahead | sim |
| History outlives the loss of each disk, and of each member, in turn. | A commit that nobody serves at the end, or that does not name the one before. | history is whole | sim, `cli` operating |
| Limits, claim order and cancels can be proved, and statements verified, also once their signers are replaced. | A `prove`, `statement` or `verify` that fails at the end, or a proof that a promise was broken. | disputes can be proved | `cli` trading and operating |
| A market trades only while both of its groups allow it (L2). | An order that ran before an opening, through a halt or after a delisting, or a refusal for which no operator gave cause. | listings are obeyed | sim, `cli` operating |
| Every member, key and address can change while trading goes on. | A handover that does not happen, or that the operators did not make. | handovers as approved | sim, `cli` operating |
| Retired keys of a group, even all four, deceive no client. One that cannot confirm the members says so. There are limits. | An old balance, or none, from a command line that has only the genesis file and asks the retired members first. | retired keys mislead none | sim, `cli` operating, `market` members |
| A group works with one member down or lying. | No certified read, or no answer to any new action, for 10 s. | groups keep working | sim, `cli` replay_faults |
| A peer catches up from an old or empty disk, and escrow is released. | A peer that exits or is not ready in 60 s, escrow left after cancel-all, history that nobody serves, or an audit that fails. | the network recovers | sim, `cli` operating |

The checker does not test these, which the tests named do:

| Promise | Held by |
|---|---|
| No claim passes an older order that crosses, or a better offer that only its own claim holds (M6, M7) | `market` priority, random and instant |
| Priority among other traders' offers, and among resting orders that claim in a match; a self-trade close has its cause | audit, sim, `market` matching |
| Any peer may hint at a match, and cannot choose its offers or prices | sim |
| Streams have no gap; batches | `cli` http_streams and trading |
| Messages between groups are applied once and in order | audit, sim |
| A client believes nothing false from a broker, turns to another, and needs no sound clock | sim, `client`, `cli` misbehaving, the Python tests |
| Nothing is confirmed before it is on disk | sim; the checker only with power cuts on many machines |
| A new version opens all that an earlier one stored | `cli`, from a released network |
| A member that has lost data signs nothing against its past; an old log replays as it ran | sim, `replica`, `cli` |
| An early refusal costs no commit; the abort budget's size; a sweep with no rival is never held up | `market` tests, replays |
| An over-faulted group takes no other group's asset, and splits no leg between two sound groups, up to the panel's limit | sim, `commit` hostile |
| A book and its deltas are true, and a watch misses none and is at most 2.5 s behind | `market` tests, `client`, `cli` misbehaving |
| Certificates and statements verify offline; evidence that a member lied is kept, and verifies | `cli` trading and operating |
| A peer or client that reaches one current peer finds the rest, when no first address is left | sim, `cli` operating |
| No member can read a sealed order before its place is fixed. The clients seal every order that can take, unless it is marked as a quote. The checker posts plain requests, which brokers seal, and it cannot see what a member can | sim, `seal`, the Python tests |
| A cancel runs after the next commit's claims, and after its market's delay. The checker draws delays, but does not know when a member saw a claim | sim; `market` delays, for the delay |
| An order's client id holds for a day, and a transfer's for good. In a crowded group a late repeat is refused. A run lasts minutes | `market` tests, `cli` from a released network |
| Streams, the FIX drop copy and auditors keep to the rules of privacy. No member lies in the checker's private networks | sim, `cli` operating |
| A surge holds no lock for 10 s, and takers are served again within 10 s of its end | sim, `cli` replay_overload |
| A client follows an action past word of an overload, and cancels are turned away last. The checker does not judge a broker's word | `client` outcomes, `peer` stalls |
| Fair room: past its free room a group asks for a bond, and evicts nothing. That starts at millions of orders | `market` tests |
| No one request, and no slow disk, stalls a group; damaged history is found and repaired | sim, `market` tests, `cli` |
| A rival chain of handovers is refused, however long | sim, `cli` operating, `market` members |
| A handover leaves three members running, and an approval counts no more once it is changed or withdrawn | `cli` operating, `market` members |
| A peer stops cleanly on SIGTERM or at a failed write, and accepts faults only on a test network that allows them | `cli` operating |
| The order of its descriptors does not change a genesis file | `cli` operating |
| Only the holder of a seat's key is heard as that peer; a key file that others can reach is refused | `link`, `node` |
| A data directory from another network or group is refused | `replica` |
| Memory and the log level off, also with a member or a group away | sim, `store` |
| An amount that you give is never rounded, but by the CCXT class, which rounds it to a step | `types`, `api` |
| Limits on size and rate | `api` limits, `peer` strangers |
| 240 peers carry the peak load, also with 300 takers for one offer, sweeps over 8 groups, stale claims or 2% of peers paused | No test at that size. Performance says which of these were measured, and the misses |

## What the checker's clients do

Each call goes to a random broker. Half of all posts allow an early refusal.
Half of all cancels, and some other requests, are sent twice more while they are at work.

| Scenes | How often | What they are |
|---|---|---|
| Trading | `--rate` a second | Quote, cross, race, sweep, cancel, replace, resend, spend twice, and chase offers that are gone. |
| Sieges | One at a time, in their own market | Sweeps that must fail tie up an offer, and an ioc tries to get it. |
| Ladders | The same | Six offers at three prices, one of them replaced. An ioc, a fok and a sweep eat them from the top. |
| Contests | Every 0.3 s | 12 takers, or 1 to 3 sweeps, for offers that nobody else wants. |
| Dead heats | One at a time | Two takes of one offer reach two seats at once. |
| Repeats | Every 0.3 s | A payment is sent again every few seconds, for 25 s. |
| Nibbles | `--nibblers` at once: none, or 12 with a step of the clocks | One lot is taken after another with no pause, so a fill is always under way. |
| Safeguards | One at a time | A key is revoked, its held-up grant arrives, and it is used. A dead man's switch fires over an offer and a held-up order. |
| Flips | Three at a time | An account with nothing to spare buys, and on the answer spends all that it got. |
| Stops | Two at a time | A bot cancels all over orders of every kind that rest, race or are held up. It then looks, and quotes again. |
| Slips | Every 0.3 s | An action is signed three times under one client id, and one in eight again at the end. An offer is edited in ways that mostly must fail. Money is sent to nobody. |
| Prying | Six at a time, with `--private` | The public follows a trade, and a stranger asks for its accounts, records and proofs. A viewing key reads right after its grant, and right after its revocation. |

A time is *calm* if the record has no fault or outage in it or the 10 s before, and every group then answered its health
readings within 1 s. A run with members' faults has almost none, so use `--calm` as well.

The 10 s limits are held against two clocks, since group time may leap or run at half speed. The readings before and after a
commit bound it on the clients' clock. A lock, doubt or cross fails if those bounds prove it too long. It also fails if it
is too long by group time, unless, for a lock or cross, the bounds prove it short enough.
