# An order that waits as its book goes down gets the wrong turn

**Fixed.** [The judge of races](../1720-turns-through-an-outage.md#the-judge) found it in 3 of 100,000 with a cut.

**How it showed.** An ask at 99 waited behind an edit. A bid meanwhile paid 101, and rested. The book went down, and the ask rested with its early date, so that the bid then took it as if it had been there first.

**Cause.** An order's turn in a cross and its rank at its price are two numbers, and such an order gets them at different moments.

**Tried.** An order that has yielded (D8) now has the turn of the moment at which it rests. That mended 2 races of 12,000. But it can then be ahead of a later order by rank and behind it by turn, which is 2 of the 3.

**Fix.** [No order goes ahead of what the book has run](../1901-no-turn-ahead-of-a-trade.md). That replaces the rule for an order that has yielded.

**Test.** `an_order_that_waits_as_its_book_goes_down_has_no_turn_ahead_of_a_trade`, in `book`.
