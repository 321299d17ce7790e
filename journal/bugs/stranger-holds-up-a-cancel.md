# A stranger held up a cancel for 19 s, and bought the offer

**Fixed.** A tester found it on real peers, with `book7-stranger-holds-up-a-cancel` and `book7-requoting-delays-cancel-alls`. It needs no fault.

**How it showed.** A trader crossed its own asks and sent ten cancel-alls, with an edit behind them that held a maker's offer. The maker's cancel waited for all of that. A bot's own cancel-alls took 14 s in the same way.

**Cause.** Each stop waited up to 2 s while its owner had an offer aside, counted from when the last had run. And an end had no place while it waited, so later orders could take its offer.

**Fix.** [The line](../1510-one-line-for-each-book.md), which also has the cost. A stop has no wait of its own, and nothing that joins behind an end can take that offer.

**Test.** `no_stranger_holds_up_an_end_for_more_than_one_more_wait_or_gets_its_offer_meanwhile` in `market`.
