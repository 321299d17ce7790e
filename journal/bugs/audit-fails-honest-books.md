# The audit fails a few honest runs of the one book

**Found by** fresh seeds of the simulator, from 20000000. It is open.

**How it shows.** At `07c8931e`, 7 of the first 1,455 seeds fail the audit's replay of a book. None fails another check.

| Seed | The audit says |
|---|---|
| 20000027 | An end "waits for nothing". |
| 20000035, 20000066, 20000993 | A sender's gtc "waits for nothing". |
| 20001407, 20001454 | A sender's order breaks priority. |
| 20000140 | An ask "is ruled `GroupUnreachable`, and not `Ran`". |

**Cause.** The last is the audit's fault. An ask that finds nothing opens a fill with no picks (D5), and is refused if that cannot open. The others are not traced, so the book may be at fault.

**Tests.** Expected to fail, in the simulator's `seeds`: `known_issue_the_audit_fails_some_runs_of_a_book`.
