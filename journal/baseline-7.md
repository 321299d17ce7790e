# The baseline for format 7

The baseline is **`d6cc0508`**: the first commit with [the standard load](930-the-standard-load.md), and with the peers of `05e49989`. Every gain of format 7 is stated against it.

## Method

`scripts/standard-load`, on a quiet virtual machine with 32 AMD EPYC cores, in the profile `timing`. Peers and clients share those cores. A run has 15 s of load, 200,000 traders and 50,000 resting offers.
Sites are 80 ms apart by round trip, and lose no packets. Waits are p50 / p99 in ms. "Failed" counts `contended`, `overloaded`, `fill_aborted` and `group_unreachable`, and not the refusals that an instant exchange would give too.
Every run passed its audit, and left nothing unanswered.

## 48 peers at three sites

Seeds 21, 22 and 23:

| Actions a second | Taker | Edit that takes | Cancel | Failed | Taker, with `edits=0` |
|---|---|---|---|---|---|
| 5,000 | 543 / 1,124; 545 / 1,161; 528 / 1,059 | 931 / 1,382; 966 / 1,456; 903 / 1,270 | 552 / 1,206; 551 / 1,245; 544 / 1,147 | 22; 48; 7 | 511 / 672; 510 / 676; 514 / 720 |
| 10,000 | 740 / 1,718; 738 / 1,794; 758 / 1,622 | 1,071 / 1,796; 1,106 / 1,819; 1,155 / 1,886 | 756 / 1,794; 756 / 1,933; 788 / 1,837 | 265; 278; 360 | 649 / 939; 644 / 967; 640 / 931 |

One run at each rate, on another such machine, with seeds 11 to 16:

| Actions a second | Taker | Failed | Fills, of an instant exchange's | With `edits=0`: taker; failed |
|---|---|---|---|---|
| 10,000 | 768 / 1,919 | 338 | 99% | 687 / 1,098; 0 |
| 15,000 | 1,133 / 2,556 | 999 | 99% | 922 / 1,817; 25 |
| 20,000 | 2,273 / 12,354 | 52,569 | 58% | 1,999 / 10,011; 46,093 |
| 25,000 | 2,269 / 15,368 | 73,197 | 54% | 1,946 / 15,352; 60,205 |
| 30,000 | 1,921 / 15,385 | 110,836 | 49% | 1,745 / 15,385; 101,395 |
| 40,000 | 2,228 / 15,385 | 166,504 | 42% | 1,915 / 12,714; 162,558 |

## In one room

| Peers | Actions a second | Taker | Failed | Fills |
|---|---|---|---|---|
| 48 | 10,000 | 42 / 132 | 0 | 100% |
| 48 | 25,000 | 393 / 1,642 | 566 | 100% |
| 48 | 40,000 | 662 / 4,092 | 76,197 | 81% |
| 240, with 1.2 million traders and 200,000 offers, for 10 s | 40,000 | 7,774 / 21,529; 4,882 / 20,120; 3,748 / 17,596 | 110,568; 127,290; 112,389 | 37%; 34%; 34% |

## Capacity

**Between sites the baseline has no rate that we tried with no refusal**, since some crossing edits are `contended` even at 5,000 a second. Leaving those out, it holds 15,000 and collapses at 20,000. In one room it holds between 10,000 and 25,000.

## What was not expected

- We took 10,000 a second for a light load, since the old load waits 429 / 559 there. With client ids and a sealer for each trader it waits 644 / 940 with no edit at all. A 15 s run meets most of its traders for the first time, so this is close to the worst that sealers can cost.
  The two were not timed apart here.
- On one machine, 240 peers fill about a third of the peak's trades. The old load had a p99 of 505 to 810 ms there.
