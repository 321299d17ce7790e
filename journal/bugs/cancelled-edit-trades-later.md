# An edit trades a second after it was cancelled

**Fixed.** Format 5 has it too.

**Found by** an independent test of the fixes to reductions, 4 times of 4 on real peers.

**How it shows.** A fill holds the old offer while the other group pauses for 1.2 s, so a replacement waits. Its owner cancels it. It is placed 1.1 s later, and sells 9. Reduced to 1, it also sells 9. A cancel-all does stop it. An edit that waits for funds, and is reduced meanwhile, also takes its full size.

**Cause.** An end of a replacement waits until that is placed, and a replacement that crosses claims as it is placed.

**Fix.** The ends whose turn has come run in the step that places the edit, before its first claim. If it would only rest, they run before the claims that came after them. An ioc is not placed. A second edit had the same fault, and is treated alike.
A reduction of an edit that waits for funds is [kept for it](reduction-lets-order-trade-on.md). [Entry 620](../620-ends-that-come-before-their-order.md) has the options.

**Cost.** None seen. An edit that is placed on time still takes before a cancel that was sent after it.

**Test.** `market` `reductions::an_edit_that_is_held_up_past_the_turn_of_its_end_trades_only_what_that_leaves`.
