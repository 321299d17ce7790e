# Sparing a try that a refusal has barred

**Problem.** Another program's [refusal](bugs/sound-order-superseded-after-refusal.md) or [question](bugs/asking-by-name-refuses-anothers-order.md) has a sound order refused as `refused_meanwhile`.

Two fixes were [built in Python](trials/sparing-a-barred-try.patch), and run on real peers. A far program, 300 ms each way, shares a key with a near one, whose try is refused.
In five runs the far one calls just after that refusal. In five it calls 20 ms before, and the near one, told that nothing ran, then places the order with no id.

| | Later orders refused | Orders placed twice |
|---|---|---|
| As it is | 5 of 5 | 0 of 5 |
| Sign again if the refusal comes within a second | 0 | 5 |
| Read the group before each named action | 0 | 5 |

**Why no fix exists.** All that the far program knows at its call is 300 ms old, and all that it can ask is answered 300 ms after. A refusal just before the call and one just after give it the same messages, and the ledger too, but for times that only agreeing clocks could compare. So both tries run, or neither.
A client needs no sound clock, and a refusal must be final. So neither runs, which costs a refusal and no money.

A client that has not heard from the group for 30 s does read first. Its try is signed after that read, and counts from then.

**The proof assumes that a refusal is answered at once.** A second reader points out that holding it back until no earlier try can be admitted would also be right, for 2 minutes on each. That has not been built.
