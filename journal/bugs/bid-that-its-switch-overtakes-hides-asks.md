# A bid that its switch overtakes hides later asks

**Open.** The judge found it in 4 of 8,000 fresh races with switches and quotes.

**How it shows.** A bid is escrowed a few milliseconds before its owner's switch is due, and crosses asks that were escrowed after that time. Nothing trades that should not. But for a round trip other buyers pass those asks, and pay more or come out short.

**Cause.** The book picks the asks for the bid, and the sender refuses the picks ([D13](../../docs/protocol/book.md#d13-stops)). A warning makes a late sale wait for a bid that rests. It does not hold a bid that takes.

**A likely fix.** A bid of a warned owner would leave out the asks that are dated from its switch's time on. Those would then have to wait as late sales do, or the book would be crossed. It was not tried.

**Test.** `known_issue_a_bid_that_its_switch_overtakes_hides_later_asks`, in `market`.
