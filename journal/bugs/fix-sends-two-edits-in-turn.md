# The FIX gateway sent a maker's two edits in turn

**Fixed.**

**Found by** a tester, with `clients9-two-edits-sent-together-lose-a-quote --fix`.

**How it showed.** Quotes at 99 and 101 were moved to 109 and 111, the bid first. The bid was closed as a self-trade in 20 of 20 moves.

**Cause.** To keep a session's order, the gateway held back any replacement whose old price an earlier order crossed.

**Fix.** It does so only behind a new order. The book has an edit wait for the other to arrive.

**Cost.** One more exception to the order of a session's requests.

**Test.** `two_replacements_that_move_quotes_past_each_other_go_together`.
