# FIX requests that only looked short went one at a time

**Found by** an independent test of the fixes to the gateway (`fix-invested-maker-falls-behind`, `fix-unfunded-buys-stall-their-asset`). No release had either.

**How it showed.** A maker with most of its BTC in offers moved 25 quotes and sent 25 small IOCs a second. Requests waited 15 s, and 659 of 1,000 were rejected. And once a ladder of bids ran out of funds, the rest went one in each round trip.

**Cause.** An order that is short [waits for what may give funds back](fix-order-runs-before-ioc-ends.md). A replacement was charged its whole cost, though it has its old order's escrow. And a bid that would itself be refused counted as one that may save something.

**Fix.** A replacement costs only what it adds. An order that is short, with nothing to wait for, counts as neither spending nor giving back. That also replaces the separate count of [what replacements save](clients-fix-order-overtakes-replacements-refund.md).

**Cost.** If funds arrive that the gateway has yet to read of, an order that looked short may run, and the next does not wait for what it saves.

**Test.** `fix` `a_replacement_of_the_same_cost_is_never_short_and_keeps_no_taker_back` and `bids_that_are_all_short_share_a_request_once_one_has_been_refused`.
