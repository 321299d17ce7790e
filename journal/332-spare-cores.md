# Spare cores for the hottest member

## The problem

One asset is on most orders, so its members set the network's limit, and each used two threads however many cores it had. At 40,000 actions a second on two assets, a member's loop did 55% of its work and its ledger's thread 38%.
Signatures were over a quarter of the loop, and seals over a fifth of the ledger's thread. TLS, sockets and decoding together were under an eighth of the loop.

## Options

- **Threads for TLS and decoding.** Not built. They would move little, and add two wake-ups to each frame.
- **Checks as jobs that return in a later turn.** Not built. Admission and the DAG would each need a state for "being checked".
- **Splitting a large batch where it is checked** (chosen). The cores stay free of threads and states of their own, and the simulator runs the same code with no crew.

A batch of over 47 signatures, or 64 seals, is cut into pieces. The caller takes pieces too, and waits only for those that another thread has begun. A scope in `rayon` would wait for threads that have yet to get a core.
A peer hires two threads fewer than it has cores, and six at most. They start at the first large batch. With two cores there are none.

## Result

| Percent of a hot member's work, on four cores | Before | After |
|---|---|---|
| The loop | 55 | 41 |
| The ledger's thread | 38 | 41 |
| The crew of two | | 10 |

"After" has [the other small gains](330-what-a-round-a-frame-and-an-action-cost.md) too. Its ledger also has a stricter line for claims, and spent about 8 points more on claims and cancels that waited.
Eight peers shared those four cores, so the load that a member can now hold was not measured.

**The ledger's thread is now the limit,** and it is no quicker than it was. Running markets in parallel was not built, so nothing shows that more cores carry much more yet.

A replayer's thread signs about 58,000 actions a second. It now takes another for each 10,000 a second, up to half of its cores.
