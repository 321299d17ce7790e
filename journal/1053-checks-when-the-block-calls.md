# Checks when the block calls for them, and sealers met ahead

## The problem

[Entry 366](366-one-batch-of-checks-for-a-wave.md) held inputs unchecked only while the peer could foresee that no block would be made. A spread group may make one in any tick, so it checked in nearly every turn: about four signatures at a time, by a hub's counts of turns and inputs.

| Signatures in a batch, half of them from six keys | 1 | 4 | 8 | 24 | 47 | 48, cut in two | 256 | 1,024 |
|---|---|---|---|---|---|---|---|---|
| µs for each, the median on a busy Zen 5 | 35, cold | 17 | 8.3 | 5.8 | 5.1 | 5.6 | 4.1 | 2.8 |

## What changed

- **The replica calls for held inputs** just before it makes a block that could carry them, and the peer ticks again. That replaces the foresight and its 2 ms. The peer holds 47 for each thread, so that spare cores get a piece each.
- **New sealers are met when their block joins the DAG,** in a tick that has nothing to send, and only in whole lanes. The vote is left with the last block's.
- A batch is cut into the nearest number of pieces of 47, and HKDF's two salts are hashed once. Neither was timed on peers.

## What was measured

**Neither of the first two has a figure of its own.** With one working member on the old way, 16 peers at three sites on three full cores gave these ratios of processor time:

| That member | Over the others |
|---|---|
| The same, as a control | 0.99, 1.05, 0.97 |
| Checks in every turn | 0.95, 1.05, 1.00 |
| Meets no sealer ahead | 1.02, 1.06, 0.94 |
| Never cuts a batch into pieces | 1.00, 1.03, 0.96 |

Starved members have few turns, so their batches are large anyway, and meeting ahead only moves work.

On 40 machines whose hosts took 0.3 of a core, at the peak, a taker's p50 / p99 was 1,499 / 3,240 and 1,266 / 2,331 ms with both, at `810c5cd6`. At `29b6421a` both runs tipped into overload: 1,604 / 15,466 and 1,618 / 15,417. Other changes lie between those commits.

A comparison on a quiet machine failed. In all 24 runs, at 40,000 and 100,000 a second and with every switch of [the probes](trials/sealers-probes.patch), the busiest group's members stopped early, and their message was lost. The same program did not stop on three cores, where it cannot reach such rates. **The cause is not known.**

## What is left

Shares of a hub member's time with four assets, and on 40 machines at the peak before these changes:

| | Four assets | 40 machines |
|---|---|---|
| Signatures | 11% | 5% |
| New sealers' arithmetic | 7% | 5% |
| Parts, keys and the table of sealers | 3% | |
| Opening seals, in the ledger | 2% | |
| Decoding frames and blocks | 3% | |

| Not built | Why, reasoned |
|---|---|
| Our own batch check, with smaller tables | A tenth fewer field products than the library's, in code on which all members must agree |
| [Tables for members' keys](331-our-own-arithmetic-and-allocator.md) | Single checks are a tenth of a quiet member, and about 1% of a hub. |
| Threads that the loop never waits for | With two cores they gain nothing. With eight, the crew already shares checks and new sealers, which are a third of the loop. Without them the loop is about as long as the ledger's thread, which would then be the limit. That was not measured, and decoding and parts are still on the loop. |
