# The rounds after a fault

## The problem

Once a faulty member has lost its slot, it costs nothing. All its harm comes in the rounds before that. A trace of each block showed four waits that bought nothing.

The figures are one commit's wait for a sealed order, in simulated ms, over the first 5 s of a fault and six seeds. Hops take 40 to 44 ms and a sync 1.
With no fault the p95/p99/longest is 174/177/182. `sealed_figures` in `crates/replica/src/tests/latency.rs` prints them.

## What was tried

| Change, each on top of those kept before it | Crash | No parts | False parts | Verdict |
|---|---|---|---|---|
| 1. Call the spare as soon as the votes fail to open a commit, not two slot waits later | 266/407/491 | 291/346/428 | 174/178/262 | Kept. On one seed with little jitter it cut the longest wait with no parts from 379 to 206, and in one room from 64 to 14. |
| 2. A spare that has just woken waits for nobody, and a timeout is a complaint at once | 178/345/407 | 193/295/380 | 176/260/349 | Its vote then lacks a slot and gives no parts. |
| 3. As 2, but only for a round that lacked one block when it woke | 202/396/451 | 291/346/428 | 174/178/262 | Too narrow. |
| 4. As 3, and an accused member that keeps pace is waited for | 202/396/451 | 174/177/197 | 174/177/197 | The second half is kept. Leaving such a member out at random sent its slot to an anchor. |
| 5. As 4, but the spare waits an eighth as long | **178/343/407** | **174/177/197** | **174/177/197** | Kept. |

The complaint at a timeout showed no gain by itself in the longest wait. It moves the loss of the slot two rounds earlier by reading.

## Where it stands

| Fault | One room, p50/p99/longest | Between sites |
|---|---|---|
| None | 4.8/12.4/12.8 | 154/177/182 |
| Gives no parts, or false ones | 4.6/12.4/12.8 | 154/177/197 |
| Crashes | 4.6/12.7/40 | 155/343/407 |
| Signs twice | 4.8/13.3/16 | 155/448/649 |
| Delays by 15 to 900 ms in turn | 4.7/16.7/43 | 172/389/415 |

In one room each is within 1.5 times the p99 with no fault. Between sites the last three are not, over these 5 s:

- **A crash** costs one slot wait, a round trip to the spare, a round for the skip and one for the thin round (G5). That is once.
- **Twins** cost a fetch of the other twin and three rounds for an anchor. That is once too, since the proof is kept.
- **A member that is steadily late by less than a round trip is tolerated for good,** because it looks just like one at a farther site. In one room a steady 10 ms, on hops of 1, took a commit's p99 from 16 to 40 ms.
  It is late only in every other round, which halves its mean. Judging pairs of rounds would halve its allowance. That was not tried: false complaints under load wake the spare, and a shared machine cannot show how many there would be.

## On real peers

One run each: 12 unoptimised peers on four cores of a busy machine, at 700 actions a second. One member of every group is at fault for 9 s. The figures are a taker's p50/p99 in ms, before and during that.

| Fault | One room | Three sites 80 ms apart |
|---|---|---|
| Signs twice | 32/62, 37/69 | 475/867, 470/774 |
| Delays | 27/49, 30/59 | 480/880, 491/823 |
| Is killed | 39/63, 27/53 | 477/763, 478/718 |
| Gives no parts | 34/64, **65/114** | 472/768, 514/1025 |

Nobody was refused for load, and every audit passed. The last row misses 1.5 in one room. That liar also trades on every order that it reads, holds its blocks for up to 3 ms, and tries keys on the same cores.
Those costs were not told apart, nor were its 8 and 4 refusals in 968 takers traced.
