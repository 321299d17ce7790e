# One trader's reductions had all other buyers refused

**Fixed.** The script `book7-one-traders-ends-shut-out-all-buyers` found it.

**How it showed.** In a market with a delay, one trader kept reducing 250 bids to the size that they had. Of another's 40 buys, 28 were refused as `overloaded`.

**Cause.** A sender's window of 16,384 entries counted ends, of which one owner may have 65,536 under way.

**Fix.** The window leaves out the ends, edits and sweeps that are awaited, which have bounds of their own.

**Test.** `one_book::false_keeper::one_traders_ends_leave_the_window_to_orders` in `market`.
