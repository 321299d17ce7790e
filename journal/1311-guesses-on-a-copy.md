# Guesses on a copy of the ledger

**Not in the product.** It is in [two patches](trials/veils/). It saves two hops in the simulator, and about a tenth on real peers with cores to spare. It gained nothing on the 40 machines at half the peak or above, and was not shown to be harmless under load. Nobody else has tested the code.

**Problem.** With cores to spare a taker between sites waits 430 ms: seven hops, where three commits need five. [1310](1310-the-argument-for-veils.md) argues that members may sign with their votes, under veils. This is how that was built.

## Choices

| Question | Options | Choice |
|---|---|---|
| A wrong guess | Guess on the ledger, and fork it every 2 s to go back to ([350](350-signing-with-the-vote-again.md)); restart from the checkpoint; guess on a copy | The copy. The ledger, reads, checkpoints and recovery never see a guess, and a wrong one costs only the copy. A restart would let one pair of twins stop two members for seconds. The price is that every commit runs twice. |
| Making the copy | From a snapshot, in the background; a clone | A clone, with its own genesis, since a ledger teaches that of listings. Whatever a snapshot lost, all three copies would lose alike, and sign. |
| Seals, which open only with the others' votes | Carry a round's requests to the next commit; give its streams a commit of their own | The second. No checkpoint holds carried requests, and a member that does not guess loses no time. It doubles the headers, so a bit in each block says whether to. |
| A word that nobody can check alone | Keep one for each block's author and search; keep the first for each seat | The first for each seat, and 16 false headers to a commit. Any working member can spoil words anyway. |
| When the copy runs | Before the vote leaves (patch 1); just after (patch 2) | Open. The second keeps rounds shorter, and doubles the messages within a group. |

A member offers to guess while the spare rests, its rounds take under 1.25 hops (1.4 once it has begun), and other groups reply within three round trips. It copies the ledger once all three offer. After a wrong guess, four failed ones or a commit of over 256 KiB it drops the copy, and pauses for 2 s, doubling to 256 s.

**No simpler way to five hops was found.** A partner's header cannot have a twin, so it seemed that it could be a slot of its own, which three blocks with its words commit in one hop. But one vote must then force a commit, so three blocks without a vote do not show a skip. Every round would wait for opinions on slots that might exist.

## Figures

A taker's p50 / p99 in ms.

**The simulator**, with hops of 40 ms and work that takes no time. This is patch 1.

| | Without | With |
|---|---|---|
| Three sites | 376 / 427 | **290 / 343** |
| Three, each group's seats in another order | 380 / 430 | 293 / 381 |
| Five staggered sites | 467 / 641 | 462 / 631 |
| Hops of 10, 40 and 80 ms | 249 / 540 | The same |
| One room, with no liar and with nine kinds | | The same p99s |
| In each group, a member paused | 428 / 728 | 428 / 748 |
| Cut off | 429 / 705 | 430 / 748 |
| Killed | 429 / 526 | 429 / 523 |
| Forging | 428 / 657 | 430 / 707 |
| Signing twins | 419 / 698 | 416 / 722 |
| One hot member drops seals, p99 | 1,133 | 1,306 |
| Its syncs take 60 ms | 407 / 505 | 396 / 605 |

With both patches, on the later `ff06c995`, the first two rows were 314 / 385 and 316 / 417. Whether the second patch or the later ledger costs those 24 ms was not traced.

Beside the other eight liars of the hot group, one at a time, the p99 was 1 to 19% lower.

**Real peers on 32 cores**, on the standard load for 12 s, in turn. *Before* is `d002e395`.

| Set A, a quiet host | Before | Patch 1 |
|---|---|---|
| Three sites, 24 peers, 2,500 a second | 426 / 508; 424 / 495; 426 / 502 | 376 / 480; 385 / 498; 365 / 471 |
| A cancel | 435 / 621; 432 / 615; 435 / 626 | 390 / 527; 394 / 549; 375 / 511 |
| An edit that takes | 689 / 855; 675 / 914; 681 / 777 | 556 / 695; 573 / 794; 547 / 702 |
| Processor seconds | 33; 32; 33 | 41; 42; 37 |
| Three sites, 48 peers, 12,000 a second | 485 / 573; 490 / 586; 490 / 588 | **503 / 685; 511 / 715; 504 / 686** |
| One room, 2,500 a second | 25 / 46; 25 / 47; 25 / 48 | 25 / 47; 25 / 48; 25 / 48 |

| Set B, a busy host | Both patches, switched off | Patch 1 | Both |
|---|---|---|---|
| 2,500 a second | 449 / 528; 449 / 530; 449 / 534 | 400 / 520; 434 / 540; 405 / 518 | 413 / 524; 397 / 573; 368 / 449 |
| The hub's mean round | 49.9; 49.7; 50.1 | 52.4; 51.5; 52.7 | 52.5; 51.9; 50.5 |
| Its guesses a second, of about 19 rounds | | 9; 2; 9 | 7; 11; 15 |
| Processor seconds | 41; 41; 42 | 45; 46; 47 | 55; 52; 48 |
| 12,000 a second | 531 / 633; 518 / 1,051; 495 / 601 | 532 / 702; 790 / 1,235; 508 / 656 | 609 / 839; 517 / 635; 634 / 916 |

Set B's processors waited up to 170 s for their host in a run, so its last row shows little.

**40 two-core machines**, patch 1, one run each on noisy hosts.

| Actions a second | Before | Patch 1 | That, with quiet groups guessing however slow the hub is |
|---|---|---|---|
| 2,000 | 417 / 578 | Void, since files were copied to the machines during it | |
| 20,000 | 510 / 797 | 517 / 1,102, with 2,222 guesses and 146 copies | 520 / 937, with 32,888 guesses |
| 40,000 | 724 / 1,206 | 931 / 7,602, tipped, with 69 guesses and 33 copies | |

Every audit that we read passed, and the runs whose counters we read had no wrong guess. In the run that tipped, some hosts lost up to 1.1 cores. Whether the copies had a part in it is not known.

## Wrong guesses of our own

- **That two hops would be 80 ms on real peers.** The best run saved 81, and the usual one 45. The hub's round is about 50 ms with no guesses and replies take 256 to 265, so both thresholds lie on the usual values. The hub guessed in half of its rounds.
- **That turning off under load would be enough.** A warm-up is calm, so groups start, and hold a copy just as the load comes. At 12,000 a second they guessed for about a second, and the median stayed 15 ms worse. That was not traced.
- **That quiet groups could at least save their own hop.** At 20,000 a second they guessed in two rounds of three. The hub's replies came 18 ms sooner, not 45, and it ordered nearly twice as many certificates beside their words. Takers gained nothing.
- **That half a check was enough.** A member checks half of each block before it votes, so the copy ran unchecked streams. A false veiled word then stopped the member. It has a fix and a test.

## Checks

- **The two `r5_between_sites_*` tests stay,** with guesses on. Each gains an attacker that hears every veiled signature and has a mate's round keys, and a twin in which members guess whether or not it pays. In 200 seeds of the prying liar, that attacker read 8,354 signatures, and none of the 149 wrong guesses.
- **Seven planted bugs.** Tests found six. They missed a context that leaves out the slots, which only the model found. Patch 2 adds a check for it, which was not tried against that bug.
- **Patch 1,** on `d002e395`: the suites of `replica` and `sim` passed. One expected failure, that a fill takes over eight hops, became a test that it takes under eight.
- **`sim --sites`** is new. It spreads each group, and has three seeds in four guess every round. Its first runs failed 12 of 1,200 seeds on a racer's wait, a limit that is only for fast networks; the four that were tried failed with no guesses too. The check now counts the distance between sites.
- **Both patches,** on `ff06c995`: 2,056 of 2,060 fresh seeds passed, with 84,000 guesses and 53 wrong ones. Of those seeds, 1,000 had only liars and handovers, and 60 the succession of retired keys. Four runs of the outside checker passed, though probably none guessed.

| Seed of `sim --sites` that failed | How | Without guesses |
|---|---|---|
| 210382 and 210841, with `--only liars,replace` | An order stops as `self_trade`, and no answer names it | They fail too |
| 210719, likewise | The same | It passes on an older build |
| 200116 | An edit's answer counts a lot that never traded | It passes on an older build, with guesses too |

None was traced to its cause.

## What it lacks

1. **Proof that it is no worse under load.** Trace set A's loss at 12,000 a second. The suspects are the time that a copy takes (`examples/load.rs` now times one, but that was not run), and the ten seconds of doubt after one late word ([1062](1062-certificates-wait-for-words.md)). Asking for 30 s of calm trade before the first copy would be the simple cure. Time it with runs of a minute.
2. **Thresholds that do not lie on the usual values,** such as 1.35 hops and 3.5 round trips. Better, compare replies with and without guesses.
3. **A choice between the patches.** With the second, `r1_a_stream_and_a_seal_each_take_three_hops` fails on its count of messages, 1,562 against at most 875. R8 in the manual describes the first.
4. **The simulator's worse tails** beside a member that drops seals, forges or syncs in 60 ms. They are from one to four seeds each, and were not traced.
5. **The four seeds above, an outside tester,** and the suites of `peer`, `market`, `audit`, `api` and `cli`, clippy, `sim --fairness`, and an upgrade beside format 6. Only the seeds were run.
6. **A run on the 40 machines at a light load, and the copy's memory** with a large ledger. That may double, and nothing bounds it.
7. **Guesses while a spare works,** which uneven sites and faults would need.
8. **A decision on the new assumption** in 1310, which the patch adds to the limits in `members.md`.

Even then it would be about 0.8 of the wait, and only with time to spare. Half also needs [lanes](1312-the-wait-for-rounds.md).
