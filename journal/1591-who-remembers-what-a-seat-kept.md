# Who remembers what a seat kept

**The problem.** A new key starts on an empty disk, and fetches history from the other three members. If they have pruned what the old key kept, the old disk is the only copy. The new peer could not tell that from history that everyone had pruned, and [said that nothing was lacking](bugs/new-key-writes-off-the-only-history.md).

Two things must both hold: no silence about history that the group had until now, and no [alert that never clears](bugs/raised-retention-lacks-for-good.md) for what all had pruned. Only the last row was built. The others were judged by reading.

| Option | Verdict |
|---|---|
| The outgoing key serves history until the new one has it | The only one that needs no operator. But links refuse a retired key on purpose (T7), and a new peer at the old address starts only once the old has stopped. |
| `approve` refuses while the outgoing member is the only keeper | A dishonest member could then keep its seat by claiming to be that. It does nothing for a wiped disk. |
| `status` asks the outgoing peer | It may have stopped. |
| Three witnesses in place of two | In the tester's run all three had pruned. |
| A new key never writes off | It would lack, for good, all that its group had ever pruned. |
| Mates remember whether the seat had any retention | A member that keeps a year beside three that keep a day would still lose the year in silence. |
| **Each member notes the height below which all four have pruned, and a new one asks two** | Chosen. It uses the note that was on disk already, and one more number in a message that only mates of one format exchange. It replaces three conditions: the denials, the member's own note, and its count of damaged files. |

**A wrong first guess.** The height below which a member "has pruned" stays on its disk after it has raised its retention and fetched all again. Its group would then write off what it holds. So a member reports no more than it really lacks. The test's third case is that.

**A liar** can hold the height down, which costs an alert on a new disk. It cannot raise it: the least of four is at most an honest member's, and so is the lesser of two.

**What is left.** Members with one retention prune at slightly different heights. If the one that was furthest behind gets a new disk and a larger retention, it reports the difference as lacking. That is true, and one empty file ends it. With the same retention, a member that is nearly full reports no such gap, as before.
