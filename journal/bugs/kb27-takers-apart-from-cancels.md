# An order that shared a request with a cancel could be jumped

## Found

Known as part of KB27, from a reading of the rules (entry 200). A review of the design proposed the fix.

## How it showed

A request that takes an offer back waits for the next commit's claims, and for the market's delay. If it also held a sealed order, that order lay open meanwhile, and a member could buy first.

## Cause

The Rust client signed all of a trader's actions of one turn together, and Python all of a batch.

## Fix

Both put an order that can take in another request than any cancel, replacement, stop, revocation or short switch. One that comes after such an action is sent when that has its answer, so it can still spend what was freed. It waits at most 2 s, since a cancel can wait for a fill that is in doubt.
A cancel that comes after the order is sent at once.

## Cost

One more signature, and for the order one more round trip. A later cancel or stop can now overtake an order of its own batch.

## Test

`crates/client/tests/secrecy.rs`, and `test_a_taker_follows_a_cancel_of_its_batch_in_a_request_of_its_own` in Python.

## Tried, and left

**In format 4 a replacement that crosses could still be jumped.** `a_replacement_that_can_take_is_not_opened_before_it_runs` shows it, and was expected to fail. These ways were worked through, and none was built:

| Way | Why not |
|---|---|
| The client sends a cancel, and then a new order | Every edit needs a read of the book first. A refused edit would have cancelled the old order, a crash between the two leaves neither, and a repeat under a client id would sign a different action. Those are wrong answers with no liar, to stop a liar's trade that stays within the limit. |
| Try it as post-only first | That shows the price to the member all the same. |
| The ledger holds later takers of that side behind it | A maker could then hold up its own takers with a crossing replacement, which is the last look that the delay is there to stop. |
| The new order claims at once, and only the old one's end waits | Its size and its funds depend on what the old order fills during the delay. Both could then fill, past the size that was signed. |
| It reserves what it would take, and trades after the delay | Its owner could hold the book for the delay, and back out by a stop. |
| The seal is opened only after the delay | A group cannot tell which seals to hold, so it would hold all, and no claim would gain on a cancel. So the sender must mark them, and members must open them in a later commit than the one that orders them. |

So the ledger alone cannot close it: the request must be read to start its delay, and cannot run until that is over. Only the last way can work. It needs a new kind of seal, in peers and in every client, and was not built.

## Format 5

That was wrong: such an order now [keeps its place in the other group's line](../248-a-place-for-a-taker-that-waits.md), where it holds ends too. Clients send takers with cancels again.
The expected failure asked that the order stay unread. Its successors ask that nobody pass it: `market` `endings::no_later_order_or_cancel_passes_a_taker_that_waits_for_its_owners_offer_to_close`, and two races of `sim --fairness`.
