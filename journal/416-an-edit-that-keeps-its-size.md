# An edit that keeps its size

**Problem.** An edit of the price reads the order, and signs its size again. A reduction in between [was undone](bugs/edit-undoes-a-reduction.md).

| Option | Verdict |
|---|---|
| The client waits for its own reductions | Misses another program's. |
| The read waits for earlier reductions | Kept, so that the usual race costs no refusal. A reduction after the read is still undone. |
| The ledger caps the new size | Each verifier and the auditor work out an order's size from what was signed. All would change. |
| A replacement must cite the last reduction | A client cites all that it has heard, which may be later than its read. It would also refuse a size that was meant. |
| The replacement makes the reduction fail | Too late once the reduction is answered. |
| **The edit says that it read the size, and is refused if that is stale** | Chosen. It is decided on admission, so no end is withdrawn (J7), and no record changes. |

The libraries then read again, up to four times in all. The command line shows the refusal. FIX always names a size, so it needs nothing.

A reduction that comes after such an edit waits behind it, and finds nothing to reduce. Only a read of one order by its id waits, so a maker's list of orders is as quick as before.
