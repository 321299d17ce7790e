# The audit fails a few honest runs of the one book

**Found by** fresh seeds of the simulator, from 20000000.

**How it shows.** At `07c8931e`, 7 of the first 1,455 seeds fail the audit's replay of a book. None fails another check.

| Seed | The audit says |
|---|---|
| 20000027 | An end "waits for nothing". |
| 20000035, 20000066, 20000993 | A sender's gtc "waits for nothing". |
| 20001407, 20001454 | A sender's order breaks priority. |
| 20000140 | An ask "is ruled `GroupUnreachable`, and not `Ran`". |

**Cause.** In 20000035 and 20000993 an over-faulted sender entered one bid twice. The book ignored the second, but the keeper recorded it, so the audit took it for a waiter. In 20000140 such a sender called a take post-only, which the book runs as an ioc and the audit did not. The first guess, that a fill with no picks was at fault, was wrong.

**Fix.** A keeper leaves nonsense out of its record, and the audit treats every take as the book does. 20000027 and 20000066 had passed since an entry no longer waits for an aside offer that is dead ([1012](../1012-hidden-lots-and-crosses.md)). All seven now pass.

**Tests.** In the simulator's `seeds`: `the_audit_follows_a_book_through_false_entries_and_offers_that_die_aside`.
