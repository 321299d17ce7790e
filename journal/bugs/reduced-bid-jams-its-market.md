# A bid that a reduction had closed stayed in its book

**Fixed.** A tester found it with `ends10-reduced-bid-jams-its-market-for-good`. It came with [reductions that wait](reduction-cancels-an-offer-that-never-traded.md), and was in no release.

**How it showed.** After a cut of 8 s every sale met a bid that had closed, and was refused or came out short, for good.

**Cause.** The reduction waited for two fills. When the first failed, the keeper was out of reach, so the sender cancelled the bid. That path sent no end to the book.

**Fix.** [No reduction cancels for a cut](../1920-a-reduction-that-waits-in-a-cut.md). And a sender that is asked for a bid which it no longer has ends that in the book again, so that any such mistake would cost one fill.

**Cost.** A second `End` for a bid that is picked while its first is on the way.

**Tests.** `a_bid_that_is_reduced_below_two_fills_that_fail_in_a_cut_stays_true_in_its_book` and `a_bid_whose_end_has_missed_its_book_costs_one_sale`, in `market`. The first passed with the bug in, as it was first written, since the rig's two fills seem to fail in one commit.
