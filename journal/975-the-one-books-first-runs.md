# The one book's first runs on real peers

## The question

The one book had run only in a model. Before building the rest, it had to show that a taker loses nothing with no edits (a p99 within 5%), and gains with crossing ones (under 0.6).
The ledger's `load` example answers that in made-up time, where work is free. This is the same question on real peers.

## Method

`aff8fcf8` with the flag on, against [the baseline](baseline-7.md), by that page's method: 48 peers at three sites. The two took turns, on seeds 21, 22 and 23, which nothing was tuned to. That commit had orders, cancels, edits and stops, and the audit of its books. It had no sweeps.

## Figures

A taker's p50 / p99, in ms:

| Load | Baseline | One book | p99's ratio |
|---|---|---|---|
| Standard, 5,000 a second | 543 / 1,124; 545 / 1,161; 528 / 1,059 | 507 / 675; 509 / 670; 506 / 667 | 0.60; 0.58; 0.63 |
| Standard, 10,000 | 740 / 1,718; 738 / 1,794; 758 / 1,622 | 655 / 937; 647 / 945; 675 / 959 | 0.55; 0.53; 0.59 |
| No edits, 5,000 | 511 / 672; 510 / 676; 514 / 720 | 531 / 721; 516 / 680; 513 / 684 | 1.07; 1.01; 0.95 |
| No edits, 10,000 | 649 / 939; 644 / 967; 640 / 931 | 673 / 1,043; 660 / 991; 705 / 1,040 | **1.11; 1.02; 1.12** |

| On the standard load | Baseline | One book |
|---|---|---|
| `contended` at 5,000 | 22; 48; 7 | 0 |
| `contended` at 10,000 | 265; 278; 360 | 0 |
| An edit that takes, p99 at 5,000 | 1,382; 1,456; 1,270 | 949; 935; 1,015 |
| The same at 10,000 | 1,796; 1,819; 1,886 | 1,333; 1,303; 1,454 |
| A cancel's p99 at 10,000 | 1,794; 1,933; 1,837 | 971; 958; 1,008 |

With no edits, all peers together took 144, 133 and 152 s of processor time at 10,000 a second, against 134, 128 and 129. Every run passed its audit.

## Again, with sweeps and the first fixes

`c06c001c` at 10,000 a second, on seeds 31, 32 and 33. This machine waited more for its host.

| | Baseline | One book | p99's ratio |
|---|---|---|---|
| A taker, on the standard load | 786 / 1,753; 742 / 1,636; 752 / 1,866 | 638 / 966; 632 / 906; 717 / 1,096 | 0.55; 0.55; 0.59 |
| An edit that takes | 1,149 / 1,829; 1,100 / 1,864; 1,133 / 2,038 | 1,005 / 1,405; 1,027 / 1,333; 1,161 / 1,559 | 0.77; 0.72; 0.76 |
| `contended` | 366; 276; 341 | 0 | |
| A taker, with no edits | 654 / 975; 669 / 1,012; 687 / 1,137 | 683 / 1,026; 670 / 1,031; 647 / 1,043 | 1.05; 1.02; 0.92 |
| Peers' processor time with no edits, s | 130; 138; 128 | 151; 141; 139 | |

With the flag off, that commit's takers waited 754 / 1,763, 777 / 1,774 and 728 / 1,696 on the standard load. So the gain is the one book's alone.

## What follows

- Edits no longer cost takers anything, and an edit that takes waits 1.4 to 1.5 times a taker's p99. So the design goes on.
- **With no edits at 10,000 a second it misses the 5%** in two of the first three runs, and only just meets it in the second three. Peers use 2 to 18% more processor time. That was not traced. The suspects are new bytes: each bid now travels to its keeper, `Ran` repeats every entry, and a resting bid gets a `Completed`.
