# A queue for other groups' messages, not kept

**Problem.** A partition's backlog can arrive in one commit. [An earlier trial](bugs/stress-kb21-mass-expiry.md) dropped what did not fit, which then waited 500 ms to be said again.

**Tried.** The ledger kept whole extracts in one queue, in certified order, and applied 8,192 records in each commit. The code and two tests are in `trials/queue-for-streams.patch`.

| While extracts wait | 10,240 claims | What went wrong |
|---|---|---|
| All else goes on | Within the budget | A cancel passed an earlier claim that stood behind a third group's extracts. The ioc got nothing (J7). |
| Ends and deadlines wait too (`HOLD=1`) | Within the budget | A third group's extracts, at twice the budget for 6 s, held up a cancel in another market for 11.9 s. |

**Not tried.** A limit on the hold must end in one of those, or in the long commit. A queue for each group would confine the hold to that group's markets and fills. But then each fill's deadline must be judged by how far its participants' queues have come, which changes the commit engine and its model check. One extract would also have to be cut, since 8,192 Readys can settle far more trades.

**Outcome.** A long commit costs only time, so it stays. The expected failure stays too.
