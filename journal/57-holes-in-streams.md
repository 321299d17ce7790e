# Holes in streams

## The problem

At peak load on 40 two-core machines, with no fault, some fills stalled for 0.4 to 0.7 s about every other minute. No sync or turn
was that long, so it looked like a timer.

## How it was found

A throwaway patch logged each timer that fired, each long turn, sync and frame delay, the kernel's TCP timeouts and stolen time, and each
**hole**: a stream message that was ordered after a later one. The longest stall of the first run, 886 ms, went like this.

| ms | |
|---|---|
| 0 | A member's machine loses its processor. One turn takes 97 ms. |
| 100 | It reads its mates' blocks and other groups' extracts in one turn. It has not yet ticked, so it counts as lagging, and drops three extracts. |
| 170 | It is back to normal, and orders the later extracts. The ledger holds them, since they are out of turn. |
| 690 | A stand-in sends the lost ones. The hitch had raised its wait to 524 ms, counted from the last acknowledgement. |

Nobody hears that an extract was refused. So the hole lasts until a stand-in's turn, or until the ledger says its messages again after 500 ms.
The member was only 5 to 18 rounds behind, and seldom still behind at the end of the turn.

Once that was mended, a rarer hole showed at the other end. A member that certified a commit while behind passed it over, as in a long catch-up,
though it still carried its streams. One such hitch stalled eight streams for 277 to 664 ms.

**Wrong guesses.** In 33 minutes of load the fetcher's timeout never fired, and the kernel counted seven TCP timeouts. We had also suspected checkpoints,
slow syncs and the client's retry.

## Options

The first figures are the longest wait in `crates/peer/tests/peers/hitches.rs`, where a member gets its frames in three lumps. It is 37 ms without them.

| Option | Result |
|---|---|
| **Queue extracts while behind** | 183 ms fell to 76. |
| **Pass on commits for the first second behind** | 145 ms fell to 80, where the lag outlasts a turn. |
| Also judge readiness for requests and pings only after the tick | Worse: 48 to 53 ms rose to about 100 for hitches of 80 ms or more. A member that says it is behind has its routes closed sooner. Not kept. |
| Tell the sender of a refused extract | Not built. It needs a new message, and the member has room to keep the extract. |
| Shorter timers | Not tried. [04](04-routes-between-groups.md) shows what they cost under load. |

## On 40 machines

One build with the probes, and the fixes behind a switch, run alternately. All three sets were slow, with a median wait of 88 to 187 ms,
and their hosts took processor time away. Waits are the takers' p99 / longest, in ms.

| Set, run length, fix | Seed | Holes of 300 ms or more: before | after | Waits: before | after |
|---|---|---|---|---|---|
| 1, 180 s, the first alone | 91022, then 91033 | 25 | 0 | 417 / 1,120 | 294 / 612 |
| 2, 120 s, the first alone | 92107 | 34 | 7, all at the sender | 416 / 1,325 | 427 / 1,079 |
| | 92207 | 79 | 0 | 558 / 1,483 | 495 / 1,023 |
| | 92307 | 42 | 0 | 705 / 2,138 | 452 / 846 |
| 3, 120 s, both | 93111 | 1 | 0 | 335 / 584 | 319 / 521 |
| | 93211 | 0 | 0 | 296 / 576 | **365 / 831** |
| | 93311 | 2 | 0 | 445 / 1,964 | 384 / 846 |

Of the 183 long holes before, 182 followed a dropped extract on that stream. With both fixes there was no hole of any length.

Two pairs of 60 s runs on set 3 paused 2% of the peers, with release builds. **The later build was worse in both**: a p99 in the window of 643 against 184, and 617
against 456, and 313 against 220 and 316 against 189 before the fault. Its two runs came one after the other, and in them one machine took 1.4 to 2 times as long to
execute the hot group's commits, which the fixes do not touch. That build also had other changes to ordering. So the machine is the likely cause, but that is not shown.

We followed that up with `ce6e36a` against `d2efed9`. On six more slow sets [the later build was the slower](113-figures-of-the-first-release.md#on-slower-machines) in 15 of 21 pairs
with no fault, and in 4 of 9 with a pause, by margins well inside the spread between runs. With 32 peers on one machine at 20,000 actions/s, its p99 was the lower
in 5 of 6 pairs on 32 cores (34 to 37 against 36 to 39), and in 14 of 24 on four starved cores (207 to 545 against 228 to 536). The tidying between the two builds
left 150 simulator runs identical, line for line. So we kept the fixes, for the holes that they close, and claim no gain in the p99.

## What is left

- The stall was first seen on quick machines, and the fixes have not run on those.
- On slow machines the longest wait is still 0.5 to 0.85 s. Those that we looked at were a busy member short of processor time, with no hole.
- With more than a block's worth waiting, a new extract passes older ones of its stream in the member's queue. That made holes of up to 179 ms in the hot group.
- Two single cases before the fixes were not explained: a hole of 356 ms in the first second of load, and an order that waited 1,962 ms for a fill that took 270.
