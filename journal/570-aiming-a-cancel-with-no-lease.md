# With no lease, a cancel is aimed by what cannot be believed

**Problem.** A client with no lease believes nothing, but must still send cancels (T3). A stop in one market and a reduction name a market's id, which a new program must read.
On real peers, none of four ways of taking an order back reached a group that was running.

| Option | Verdict |
|---|---|
| Keep listings in the roster file | Not built. A new machine has none, and an old file names the delisted market. |
| Stop all markets instead | Not built. It cancels what nobody asked for. |
| Let the stop name its two assets | Not built. It changes the wire, and does nothing for reductions. |
| Use the group's signed reading, though its signers may be retired | Chosen. All four arrive. |

A lie gains nothing. An id states its assets, so a stop reaches only a market of the name that was typed. The ledger refuses a reduction in the wrong market.
The outcome is still reported as unknown. Such readings are kept apart, so no order is ever rounded by one.

**A sealed cancel** could wait for ever, fail, be sealed with unconfirmed locks, or go plain. Retired locks would make a seal that the true members cannot open. So it goes plain, as it already did on a full disk.
It first waits 2 s, so that a client which has only just started keeps its secret.
