# Small gains, each by itself

[The account](192-the-account-on-slow-machines.md) put the tail on the three hubs' machines. These changes were tried against it, on the same 40 machines
at the peak. Each was a switch in one build, run in turn with that build's default on the same seed. Figures are a taker's p99 in ms. Unless it says otherwise, the builds had thin link-time optimisation.

## Kept

| Change | By itself |
|---|---|
| No huge pages and no reserve of memory (`0d9fd20`) | 573, 486 and 406, against 730, 677 and 466. It undoes [entry 17](17-first-touch-of-memory.md), whose gain was one pair on quicker machines. Here the reserve's thread took 4% of a core that was not free. We did not try either half alone. |
| Drop a shadow ledger that is 1 MiB behind (`fa1ba78`) | The largest peer's memory fell from 392 to 459 MB to 291 to 311. |
| History, its index and the scrubber at a lower priority (`c9abfc5`) | Not timed alone. They had run for up to 100 ms at a stretch on one of two cores. |
| Check 48 to 191 signatures in pieces of up to 47 (`84ab326`) | Not timed alone on the network. The library builds 10 KiB of tables for each signature of such a batch, which pushed the ledger out of the cache. |
| Those three, and leaving out a claim's second copy (below) | 730, 677 and 466, against 850, 2,765 and 550. |

The ledger's and the peer's cuts were counted in instructions, and timed only together: [152](152-counting-the-ledgers-instructions.md), [210](210-outside-the-ledger.md).

## Built, and taken out

**Leaving out a claim's second copy** (`bcfdb69`). A claim reaches two members, and both put it in a block. Having the second leave it out, if another block or a recent commit had it, cut
the disk by 11% on the machines and the bytes logged by 10% in the simulator. It was wrong twice, and no test showed either:

- The other block is usually of the same round, and not yet checked. A liar could show a block with the claim and a bad signature, so that the honest member dropped its copy and the block was void.
  That leaves proof, but it holds a claim back, which is what the second route is there to stop.
- A stream sends the very same extract again when its acknowledgement was lost, or the receiver had no room for it. That would have been taken for a copy.

Leaving out only what is already ordered, and only once, would be safe. It saves at most 4% of the bytes logged and no signature checks, so we kept nothing.

**Making a block before checking the others of its round** (`trials/check-after-proposing.patch`, on `bcfdb69`). A member checks its share of each block as it arrives, and we thought that this held up its own block
of that round. It gave 475 and 392, against 381 and 359. The checks only moved in front of the vote.

## No gain

| Trial | p99 | Against |
|---|---|---|
| No shadow ledger at all | 808, 717, 553 | 730, 677, 466 |
| No second route for claims, which is not safe | 778, 425, 394 | The same. It saves 6% of the disk. |
| No verdicts from pings | 682, 479, 433 | The same |
| Brokers talk straight to the asset's group | 459, 501 | 475, 392. The route took 3 ms less, and the hubs' queues and commits took more, for their frames. |
| The same, but not to the three hubs | 457, 367 | The same |
| Two rounds of a wave carry inputs | 409, 440 | The same. Queues 4 ms shorter, and a third more commits. |
| Commits of 12 KB, not 64, go to the second thread | 353, 387; in release builds 565, 417, 493 | 475, 392; 681, 382, 455 |
| Hubs' waves at 20 to 25% of the interval, not 50 | 791, 491, 1,223, 540, 422 | 1,229, 865, 1,290, 1,714, 685. Those were builds whose hubs were past their limit. It was not tried again on the last one. |
| An interval of 20 ms | 1,378, 950 | 1,714, 685, and the median rose by half or more |
| Every sync on the event loop | 683 | 1,714, with the same median |

Delayed acknowledgements were not built. Bare ones are a sixth of the packets, so the most that they can save is about 7% of a machine.

## What we would try next

No switch gives the factor of two that is wanted. What is left changes the pattern: an acknowledgement in place of the third commit, so that a taker
passes a hub once, and letting only seals wait for the third exchange.
