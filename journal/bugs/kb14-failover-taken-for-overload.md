# A failover between sites was taken for an overload

## Found

Known as KB14. An independent test of load traced it on real peers (`stress-kb14-pause-refuses`).

## How it showed

32 peers in three sites 80 ms apart carried 18,600 actions a second, while the busiest group's members paused in turn. 0.1 to 2.7% of takers were refused, nearly all as `overloaded`.

## Cause

A failover there stops a group for 500 to 700 ms. Members refused orders once their queue was 300 to 450 ms old, or 100 to 150 ms if it had stood for a while. Their throttle then cut the rate by a third, and went on refusing for a second after the queue had drained.

A claim may also wait for its rivals, for 1 s in a queue (C4) and 1.5 s in a shelter (C7). That came out of its fill's 2 s. Two passes between sites took most of the rest, and a failover more,
so up to 21 of 97,000 takers ended as `fill_aborted`. At 120 ms apart it needed no fault, and each late grant was a failed tie that kept the market sheltered.

## Fix

- A queue is no pressure while it is under 2 s old and shorter than what the group ordered in a recent calm second. A surge passes that length at once, and a standing queue outlasts the calm.
- `Rule::TimeToWait` (C10). A claim's two waits take 1.5 s at most together, and are added to its fill's deadline. The maker group tells the home by an empty note, so no format changes.

## Cost

- An overload that creeps up is refused up to 4 s later, and orders may wait 2 s meanwhile.
- If a partition meets a claim that is waiting, the home gives up after 3.5 s in place of 2, and appeals a second later than it did.
- A claim that waits costs one more message. A fok that has used its 1.5 s in a shelter is tried again in place of queueing.

## Test

In `crates/sim/src/drill.rs`: `a_stall_as_long_as_a_failover_between_sites_is_not_taken_for_overload` and `failovers_on_long_links_abort_no_fill_that_waits_for_rivals`. Beside them,
`a_failover_on_long_links_is_not_taken_for_overload` pauses one member; it passes without the fix too, since a simulated failover is quick.
Also `a_wait_behind_a_tie_does_not_use_up_a_fills_time` in `market`, and the test in `carried.rs`.

## Tried, and left

- A higher limit for all bursts also ended the refusals, but made [a real overload](kb13-overload.md) much worse.
- Going by a member's own inputs left 14 refusals. One that has just been paused has few, and then gets a share of the next one's.
- Trying a claim again that had waited and run out of time. Each new attempt waited as long, so the simulator had over 1,300 aborted fills, and 28 takers still failed after 7 to 9 s.

The script's `--one-room` mode shows capacity that has been lost since `bc3b83e`, and not this fault. At four fifths of what that release holds, `dd38be1` failed 13,845 of 99,120 takers. It was not run again.

## On real peers

With both fixes the script passed four times of four, with none of 97,000 takers failed. The longest wait was 5.2 to 5.7 s.

[`required-cases.sh`](../trials/required-cases.sh) runs the required cases on 240 peers. These are one run each on 32 quiet cores, in a `quick` build. Every action was answered, and every audit passed.

| Case | Actions a second | Longest lock, s | Takers that the network failed |
|---|---|---|---|
| Five peers paused for 30 s, one in the busiest group | 3,000 | 0.2 | 0 of 28,102 |
| 60 peers killed for 12 s | 1,000; 2,000; 3,000 | 0.7; 1.1; 1.8 | None |
| 300 takers for one offer each second, five sweeps a second over 8 groups, and ten stale claims for each order | 1,000, and the claims | 0.2 | None |
| The same | 3,000, and the claims | 2.4 | 97 of 8,968 as `overloaded`, in the first seconds |
| 27 groups cut off for 20 s | 1,000 | 3.6 | 1,628 of 8,127, of which 100 came after healing, within 3 s |
| The same, twice | 2,000 | 3.6; 6.8 | 3,576 of 15,336, until 5 s after healing; 5,193 of 15,442, until 12 s after |

The host held back the machine's processors for 72 s in all in the last run, and for 13 s in the one before. The refusals after healing were counted by reason and second, and not traced one by one.

## The required cases on format 4

Each ran once with `trials/required-cases.sh`, on 240 peers of one quiet 32-core machine, `dd38be1` and then `1993558` on the same seed. Every action was answered, and every audit passed.

| Case | Actions a second | Takers | Failed by the network, format 3 | Format 4 | Longest lock, format 3 | Format 4 |
|---|---|---|---|---|---|---|
| 2% paused for 30 s | 3,000 | 28,055 | None | None | 0.2 s | 0.3 s |
| 60 peers killed | 3,000 | 16,266 | None | None | 0.9 s | 1.7 s |
| Races, sweeps and stale claims | 1,000 | 3,239 | None | None | 0.2 s | 0.2 s |
| 27 groups cut off for 20 s | 1,000 | 7,982 | 1,562 | 1,604 | 3.6 s | 3.6 s |

In the cut, orders for the groups that are cut off must fail. But both formats still refused about 100 takers as `group_unreachable` just after it, and gave some orders `overloaded` during it: 119 and 438.
