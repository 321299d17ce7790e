# A bid that its switch overtook hid later asks

**Fixed.** The judge found it in 6 of 24,000 fresh races with switches and quotes.

**How it showed.** A bid was escrowed a few milliseconds before its owner's switch was due, and crossed asks that were escrowed after that time. For a round trip other buyers passed those asks, and paid more or came out short.

**Cause.** The book picked the asks for the bid, and the sender refused the picks ([D13](../../docs/protocol/book.md#d13-stops)). A warning made a late sale wait for a bid that rests. It did not hold a bid that takes, and an owner's first order in a market was sent ahead of its warning.

**Fix.** Such a bid waits in the line for the sender's word, as a late sale does, and [the stop vetoes it](waiting-order-trades-after-its-switch.md). The warning goes ahead of the order. To have the bid leave those asks out was the first idea, but it would then rest across them.

The judge now explains all of 24,000 fresh races, from seed 3,000,000.

**Cost.** If the switch was renewed in its last hop, the bid waits for the rest of that hop.

**Test.** `a_bid_that_its_switch_overtakes_hides_no_later_ask`, in `market`.
