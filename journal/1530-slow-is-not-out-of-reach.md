# A slow group is not out of reach

## The problem

On forty machines a stall of 5 s in the hub cost 24 s of trade, and the hub twice called all 59 other groups out of reach. At three times the load, over a third of the failed takers were told `group_unreachable`, with no group down.

Three rules took lateness for a partition. A group was out of reach once *any* message to it was 2 s old. One late claim, late bid or short fill put all of a sender's books down. And only an answer within 2 s brought them up.

## Counting first

`drill::lateness` in the simulator has six groups at three sites, with a hub whose processors are limited. For 5 s the hub stalls or slows, or the load grows. `figures_of_a_scene` prints a row. All figures here are from it, in made-up time, and from before the book got its one line.

Thirteen troubled scenes on 0.7.0's rules gave these causes:

| Cause | Put a sender's books down | Began their wait anew |
|---|---|---|
| A message was 2 s old | 76 | 4,444 |
| A late claim | 13 | 129 |
| A late bid | 6 | 0 |
| A short fill | 1 | 264 |

**Our guess was wrong.** The bug's file blamed late claims and short fills. They only kept books down. What put them down was the age of one message.

## The rules

1. **Out of reach means no progress.** A group is out of reach if it has acknowledged nothing new for 2 s. A message of 10 s also makes it so, or an over-faulted group could keep a stream growing with a trickle.
2. **A group's own stalls do not count.** A stream with an unacknowledged message wants a commit every 500 ms. So a commit that comes much later than that shows a stall, and all waits for others go by a clock that leaves those out.
3. **Nor does its own backlog.** While it hears new messages late, by the other's own clock, the 2 s begin anew.
4. **A group that is behind gets no new takers,** who are told `overloaded` before their escrow. This is the cap on open fills: what is open is at most what was let in during one such wait.
5. **A plain fill waits up to 3.5 s** for a partner that is working toward its Open. Claims that wait for rivals already had that long, so no other bound moved.
6. **A late or short fill fails alone,** and any answer brings books up. An order still puts them down if its sender must have gone alone.

## What each gains

Six overloads at 2,300 actions a second, on one seed. [Appeals](1531-appeals-wait-for-the-slow.md) have their own entry. The other rows are from a build just before the last, with one rule switched off.

| | Plain overloads: filled, aborted | With sweeps: filled, aborted or contended, longest lock |
|---|---|---|
| All the rules | 8,904; 362 | 15,334; 226; 7.6 s |
| No refusals (4) | 9,982; 518 | 11,276; 4,103; 10.4 s |
| No longer wait (5) | 7,546; 1,418 | 14,710; 558; 7.6 s |

So the refusals cost plain overloads a tenth of their fills, and save sweeps from collapse.

Rule 3 changed no figure in the simulator, whose hub takes its whole backlog in one turn. It is kept for what forty machines showed: 7 s of commits of 0.4 s, with 21 to 59 groups out of reach. Only its own test shows it working.

Before and after, on two seeds that were not used for tuning, at 1,700 and 2,300 actions a second. The tuning was at 2,000.

| Scenes | Filled | `group_unreachable` | `fill_aborted` | Books down | Appeals | Longest lock, s |
|---|---|---|---|---|---|---|
| 4 plain overloads | 15,332 → 17,630 | 2,623 → 172 | 874 → 362 | 20 → 5 | 1,403 → 259 | 4.5 → **6.8** |
| 8 with sweeps | 11,339 → 27,843 | 11,367 → 0 | 1,466 → 120 | 107 → 0 | 24,203 → 151 | 14.5 → 7.6 |
| 4 stalls of 5 s | 7,974 → 9,021 | 2,938 → 1,847 | 643 → **738** | 29 → 20 | 3,779 → 2,755 | 10.2 → 7.4 |

A stalled hub is truly silent, so its books go down once. The last `group_unreachable` came 0.4 to 1.0 s after the stall, or 1.8 to 2.2 s with sweeps. Brokers went on turning orders away for 3 to 5 s, which is the valve's doing.

## When a group is behind

Ten scenes at 2,000, of which these are the eight with sweeps and no stall. The least round trip is about 300 ms.

| Sweeps are refused from | Filled | Appeals | Longest lock, s |
|---|---|---|---|
| Half way to 2 s | 23,538 | 2,964 | 17.5 |
| The same, by the present wait alone | 25,113 | 17 | 7.6 |
| **About a third of the way** | 26,543 | 0 | 7.5 |

The second row would refuse sweeps in each failover, which is a hitch and no queue. So both the last round trip and the present wait must be late.

For plain orders, in four scenes, three quarters of the chosen limit filled 15,055 and aborted 122. The limit itself had 15,667 and 183, and 1.3 times it had 17,210 and 344. So it trades refusals against fills that are begun and lost, and it is no sharp optimum.

## What failed

- **The first version, with appeals by the clock and no rule 5, made sweeps worse:** a lock of 19.7 s against 11.4. Books that went down had been shedding load.
- **A flat 3.5 s** for any partner that was in reach at the deadline also delayed true partitions. The wait now ends as the partner falls silent.
- **With no short fill putting books down,** an over-faulted sender's false bid was picked 1,010 times in a minute, and its crossing ask was always in a fill. Simulator seeds 72 and 85 found that. So a pick that fails *twice* still puts books down.
- **Judging claims by how old their message seems** refused a taker after a leap of the keeper's clock.

## What is left

Of 677 fresh simulator seeds one failed, 41000168: a client took 13 s to learn of a refusal that its ledger had made at once. It passes since the book's line, which was no fix. It was not traced.

- The cap answers a queue, and so lags by one round trip. A burst within one commit is bounded only by the 16,384. A count for each pair was not built: from a standing start it would refuse bursts that are carried today.
- A hub whose commits leave it over 2 s after their time is silent to its partners, and they to it. Its ledger cannot tell that from a cut. One plain scene of the four had that.
- A fence still lapses after 2 s. So beside a slow sender a cancel can pass an order, which then takes the next offer. Before, that order failed.

## What to look at on forty machines

- The longest lock, first. [A starved host](bugs/slow-sweeps-appeal-and-collapse.md) took it past 10 s, where 0.7.0 did not.
- `out_of_reach` in the hub's status, each second, after a stall. It should stay empty in the hub, and clear elsewhere within a round trip. If it fills, see whether the hub's messages leave late.
- Sweeps that are refused as `overloaded` at the plain peak. There a round trip with the hub took about 0.8 s, which is close to their limit.
- The hub's open fills and its longest commit just after a stall.
- Marks and Decideds a second, which should be none in an overload.
- Fetches for certificates. A member keeps a partner's pledge at hand for 3.75 s unless it sees appeals, and slow fills now outlast that with none.
