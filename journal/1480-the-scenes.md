# 1480: The scenes, on format 7

The work on format 7 had eight scenes as its goals: scripts, kept outside the repository, that each put real peers through one trouble. Nobody had run them on the finished code. A tester who wrote none of it did, and changed no product code.

**Four pass, two fail, and two are mixed.** A light load between sites was timed too, and misses its targets.

| Scene | Target | Result | Verdict |
|---|---|---|---|
| `site-lost-for-good` | Trades again, with every balance | After 15 s, three times | Passes |
| `makers-edit` | At most 1% of takers and edits fail | 0.0% in three quiet runs; 6.8% and 2.6% in a busy one | Passes on quiet cores |
| `stress5-market-stays-contended-after-a-surge` | At most 1% unserved from 10 s after a surge, with six seeds | Of 30 runs, 12 pass, one fails, and 17 refuse too many before the surge | **Mixed: not met** |
| `capacity` | A hot member takes 0.55 of the baseline's time | 0.78 | **Fails** |
| `surge-between-sites` | At most 2% are let in and then fail | 9.5, 18.5, 15.2 and 20.1% | **Fails** |
| `slow-host` | The p99 rises by at most 600 ms | By 278 and 482; one run gave no verdict | **Mixed** |
| `slow-disk-between-sites` | The median rises by at most 200 ms | By 23, 163, 39 and 31 | Passes |
| `lossy-links` | At most 1% fail at 1% loss | 0.0%, three times | Passes |
| A light load between sites | A taker waits 0.62 of the baseline's p50, and 0.5 of its p99 | 0.95 and 0.72 | **Fails** |

## Method

- **Quiet** runs are of `2d8877ee`, built with `--profile timing`, on a 32-core virtual machine with no other work. Their seeds are 8101, 8102 and 8103, in that order. Four scenes ran at once, each on cores of its own. `capacity` and the light load ran alone, in turn with the baseline, `d6cc0508`.
- **Busy** runs are of an optimised build from just before that commit, on a machine that was shared with compilers and tests. Their seed is 1 unless given.
- The scripts are unchanged, but for one copy that is named below. Most first find what their cores hold by a ramp, and load a share of that. The ramp gave 12,004 to 22,495 actions a second on like cores, so **the load differs much from run to run.**
- Waits are a taker's p50 / p99 in ms. No scene reported a failed audit.

## A lost site

Three busy runs each traded after 15 s, 10 of which the script sleeps. The control took 10 s.

The group ends at 3 of 4 members, though. The script asks for approvals in another order than [the manual](../docs/operating.md#rebuild-a-lost-site), and does not repeat two that are refused. The refusal and `status` both say what is left to do. That last step was not run.

## Makers who edit

| Run | Ramp | Waits | Takers failed | Edits failed |
|---|---|---|---|---|
| Quiet | 12,004 | 613 / 912 | 0.0% | 0.0% |
| Quiet | 16,433 | 651 / 1,085 | 0.0% | 0.0% |
| Quiet | 14,045 | 712 / 1,098 | 0.0% | 0.0% |
| Busy, partly with other scenes on its cores | 16,433 | 2,597 / 9,175 | **6.8%** | **2.6%** |

No taker was `contended`. The busy run's failures were `overloaded` (2,063), `group_unreachable` (456) and `fill_aborted` (54).

The control passed with a p99 of 1,079, 1,077 and 990, and of 793 when busy. It is no longer free of edits, since `trace` now makes some by default. So this does not compare edits with none.

## A market after a surge

The script gives up if 1% of takers fail in the load's first 4 s, and blames the machine. **That also happens on a quiet one:** takers are refused as `overloaded` when the load begins, most in its first second.

So a copy was run, which prints that share and goes on. It ran on `4a7c13ac`, six seeds at once, three times, on the quiet machine. Its cells give the percentage unserved before the surge, and then in each 5 s after it. The last two of those must be at most 1.

| Seed | Unchanged, busy | Unchanged, quiet | The copy | Again | Again |
|---|---|---|---|---|---|
| 255040 | Gave up | Gave up | 0.2; 1.0, 6.8, 0.5, 0 | 0; 0, 0, 0, 0 | 0.4; 0, 0, 0, 0 |
| 731902 | Passes | Passes | **2.9**; 1.3, 0, 0, 0 | 0; 0, 0, 0, 0 | **1.3**; 4.0, 0, 0, 0 |
| 418557 | Gave up | Gave up | 0.5; 0, 0.1, 0, 0 | 0.5; 1.1, 1.7, 0, 0 | 0.4; 0, 0, 0, 0 |
| 902214 | Gave up | Gave up | 0.2; **84.1, 85.7, 79.2, 4.5** | **6.5**; 0, 0, 0, 0 | **10.2**; 0, 0, 0, 0 |
| 66381 | Passes | Gave up | **2.6**; 42.3, 0, 0, 0 | **3.3**; 1.6, 0, 0, 0 | **1.4**; 0, 0, 0, 0 |
| 540773 | Passes | Gave up | 0; 0, 0, 0, 0 | **3.5**; 0, 0, 0, 0 | **1.3**; 65.2, 3.2, 0, 0 |

No taker was `contended` in the copy's 18 runs, and 17 of them kept the promise of 10 s. **One broke it: 79% were unserved from 10 to 15 s after the surge.** Its reasons for refusal were not kept, and its cause was not traced. Both faults are worse here than in [their first report](bugs/takers-are-refused-around-a-surge.md).

With seed 255040 on the busy machine, the control passed. The baseline got past the first check there, and then failed with 86, 98, 31 and 7%.

## What an action costs

These are µs for each action, at 30,000 a second in one room, on 14 cores. Each seed has two rounds.

| | Baseline | `2d8877ee` | Ratio of medians |
|---|---|---|---|
| A hot member | 22.7, 22.7; 29.2, 30.4; 24.1, 22.8 | 18.4, 18.0; 19.1, 18.2; 20.8, 16.7 | 0.78 |
| All 24 peers | 289, 283; 356, 353; 296, 287 | 282, 271; 294, 269; 317, 268 | 0.95 |
| A taker's p99, ms | 695, 624; 1,266, 1,249; 817, 659 | 224, 208; 231, 212; 419, 255 | 0.30 |
| Refused as `overloaded` | None | 8, 1; 2, 8; 53, 15 | |

The ledger's thread fell from about 11 µs to 5.7. The loop stayed at about 11, which alone is near the target for the whole member.

## A surge between sites

| Run | Ramp | Let in, then failed | Failed in the surge | In the 5 s after | Later | Cancels' p99 in the surge |
|---|---|---|---|---|---|---|
| Quiet | 19,227 | **9.5%** | 47% | 31% | 0.1% | 4,407 |
| Quiet | 16,433 | **18.5%** | 45% | 45% | 0.4% | 4,579 |
| Quiet | 16,433 | **15.2%** | 56% | 40% | 0.2% | 4,719 |
| Busy | 22,495 | **20.1%** | 38% | 47% | 0.3% | 4,710 |

The scene's other limit holds: under 1% fail later than 5 s after the surge. Most who were let in and failed were [told `group_unreachable`](bugs/overload-is-called-unreachable.md), and the rest `fill_aborted`. The further goals of cancels within 1.5 s, and of usual waits within 3 s, are missed too.

## A slow host, a slow disk, and lost packets

| Scene | Ramp | Calm | At the onset | Afterwards | Failed at the onset; afterwards |
|---|---|---|---|---|---|
| Slow host | 14,045 | 208 / 355 | 455 / 1,567 | 287 / 633 | 1.6%; 0.2% |
| | 16,433 | 260 / 465 | 461 / 966 | 317 / 947 | None; 2 takers |
| No verdict: 4.1% failed in the calm | 19,227 | 988 / 3,064 | 897 / 2,761 | 757 / 1,974 | **28.6%; 7.5%** |
| Slow disk | 22,495 | 752 / 1,423 | 1,380 / 2,314 | 775 / 1,991 | 0.1%; 0.2% |
| | 19,227 | 603 / 1,262 | 1,013 / 1,784 | 766 / 1,356 | None |
| | 16,433 | 545 / 1,096 | 622 / 1,143 | 584 / 880 | None |
| Busy | 19,227 | 546 / 1,149 | 708 / 1,442 | 577 / 909 | None |
| 1% loss | 16,433 | 419 / 982 | 449 / 1,278 | 438 / 593 | None |
| | 19,227 | 442 / 716 | 473 / 891 | 421 / 615 | None |
| | 16,433 | 407 / 878 | 460 / 1,167 | 412 / 538 | None |

The goal for a slow member was stricter than these scenes: nobody refused, and a p99 within 1.25 times the calm one. The slow host misses that in every run, and the slow disk in one of four. The calm phase comes just after the load begins, so its p99 is high, and ratios to it flatter.

## A light load between sites

`scripts/standard-load --sites 3 --rate 1000 --peers 24 --resting 5000 --seconds 12`, with 80 ms round trips:

| | Baseline | `2d8877ee` | Ratios of medians |
|---|---|---|---|
| Taker | 410 / 628, 409 / 627, 424 / 650 | 392 / 473, 388 / 455, 385 / 450 | 0.95 / 0.72 |
| Cancel | 412 / 674, 414 / 676, 432 / 744 | 406 / 599, 402 / 596, 396 / 585 | 0.97 / 0.88 |

## Not run

- The release build, which may cost less than `--profile timing`.
- The baseline in the lost site, the edits, the surge between sites, the slow host, the slow disk and the lossy links. Nor were the last four's controls run.
- `slow-host --sites`, the scenes' `--room`, and losses of 0.1% and 5%.
- `capacity` with its usual six rounds for each seed.

One short trial each of `capacity` on both programs, `slow-host` and `lossy-links` only checked the commands, at a low rate on crowded cores. They exited 0, and their figures are left out.
