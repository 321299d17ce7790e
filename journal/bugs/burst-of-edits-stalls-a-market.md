# 24,576 edits that take stopped a market for 27 to 58 s

**Fixed.** A tester found it on real peers, with `book7-burst-of-edits-stalls-a-market`. It needs no fault.

**How it showed.** Other traders' buys failed, and their cancels had no answer.

**Cause.** Each new holder walked all earlier holders of its offer, and each that ran collected all later ones.

**Fix.** [The line](../1510-one-line-for-each-book.md), which also has the cost. A new entry carries on the last scan, and a whole scan is made only a few times in a commit.

**Test.** `a_burst_of_edits_costs_a_few_visits_each` in `book`.
