# After a handover, Python could give up on an order

**Fixed.**

**Found by** repeating a new test of files after handovers. It failed once in 15 runs.

**How it showed.** `create_order` raised `OutcomeUnknown`, with the bare reason "1", which is the text of a `KeyError` for that group.

**Cause.** Each broker refuses a copy under old locks, and each refusal makes the client forget the group's sealer. A second refusal could come just after the new locks were read, and before their use. That was inferred from the code, and then forced in a test.

**Fix.** It reads the locks until it has them.

**Test.** `test_a_late_refusal_of_old_locks_does_not_end_an_order`.
