# A replacement is placed once its old offer's fills have ended

**Problem.** A replacement took all *reserved* size off its own. An offer that claims one lot reserves all its size, so a 10 BTC order ended with 10.003 "filled" when 0.032 was sold.

| Option | Verdict |
|---|---|
| Reserve less | Any reservation can still be aborted, so the count stays a guess. |
| Place the rest at once, and top it up as reservations come back | An offer's size would grow after its receipt. The auditor, proofs and every client take it to be fixed. |
| Escrow the worst case when the replacement arrives | A full-size replacement would need twice the funds, and escrow needs a new record. |
| **Close the old offer, and place the new one when no fill holds that** | Chosen. It counts exactly what traded. It waits only if the old offer is in a fill as it closes. |

The funds are *promised*, not escrowed: no later action may spend them, but no balance moves. A maker gains nothing by making the placing fail, since the old offer closes all the same.

A replacement can now find nothing left after it has closed its old offer. A refusal must change nothing, so it completes, with a receipt that escrows nothing.
It does so too if the old offer's fill is in doubt. Waiting for the partition to heal would put a stale quote in the book minutes later.

**What went wrong on the way.**
- The verifiers took `counted` to be at most the signed size. Simulator seed 94 showed that.
- Python worked out `counted` from the escrow, and would have shown an unplaced order as wholly filled. The FIX gateway ended an order at its last fill, though its replacement was yet to come. Both were found by reading.
- A chain of replacements must not take one delay after another. So an end names an order, which may be a replacement that has yet to be placed.

**Result.** On real peers, after 478 edits the order showed 4.447 filled, and 4.447 BTC was sold.
