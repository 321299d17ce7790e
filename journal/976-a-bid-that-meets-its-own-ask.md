# A bid that meets its owner's ask

## The problem

On the one book an order ended its owner's offers at once (D8). That had three faults.

1. A sender that hears nothing refuses an ioc (D18). The keeper may have run it, and ended an ask, so a refused order had changed something (O10). The simulator found that in seed 178.
2. A self-trade is a cancel with no fence or delay. On real peers it took an offer back in 37 ms, in a market with a delay of 1,000 ms.
3. So in `sim --fairness`, `TipOffSelfTrading, FarSweep` let the liar win 4 races of 24.

## The options

| Option | Ends | Verdict |
|---|---|---|
| The newer order ends, and never the offer, as a granted key's does now | All three | Built, and not taken: O6 promises that the older ends, and programs rely on it. |
| The sender completes such an ioc with nothing, and does not refuse it | None | The answer would still leave out the ask, and nobody could safely try again. |
| The order passes own offers, which stay on offer and end if its fill settles, as for a sweep | 1, and part of 2 | Not built. An ioc passes its ask at 100 and takes 101. A rival then takes 100 and 102, and no instant exchange gives both. |
| The keeper refuses it once, and the sender sends it again, knowing | 1 | Not built. It loses its turn, after members have read it. |
| **The ask is set aside at once, and ends when the sender has listed it** | 1 | Chosen. |

The first is [a patch](trials/cancel-newest.patch). It takes 243 lines out of the product: key marks, `Revoked`, `Displaced`, a sweep's own offers and one kind of wait. It would also keep an over-faulted sender from ending asks. If O6 may ever change, it is the better rule.

## What we chose

Only a bid that never rests can be refused with no word, so only that is treated anew.

- The book sets the ask aside, so nothing meets it, and rules `Passed`.
- If the bid has no answer yet, the sender lists the ask in that, and enters `Displace`. Otherwise it says nothing.
- The keeper enters `Restore` behind a fence. So that comes behind any `Displace`, or after 2 s. It needs no timer or table.
- An end of the ask waits for one of the two. So do its owner's reads, and its actions that lack funds.

So an ask ends only if an answer lists it, and comes back only after a fault, as picked lots do. Its `Closed` comes two commits later than before. No claim is granted empty, so this also serves a replacement, which has no claim.

## What failed

At first only edits waited for an ask that was aside, since a cancel ends it either way. The instant judge objected in seed 351: a cancel-all closed an ask that an ioc had already passed, and gave the wrong cause.

Nor did reads or transfers wait at first, so one that followed the bid's answer still found the ask. A test of the old path caught that.

## What remains

Faults 2 and 3. While the older offer must end, there are only two ways. If it leaves the book at once, a self-trade is a quick cancel. If it stays for a fence and a delay, the order has taken as of one moment and ended the offer as of another, which is a second exception to the instant exchange. Format 6 chose that one. It could be chosen just for markets with a delay.

The audit does not check that a keeper enters each `Restore`, or that a sender's `Displace` is in an answer.
