# A failover between sites was taken for an overload

## Found

Known as KB14. An independent test of load traced it on real peers (`stress-kb14-pause-refuses`).

## How it showed

32 peers in three sites 80 ms apart carried 18,600 actions a second, while the busiest group's members paused in turn. 0.1 to 2.7% of takers were refused, nearly all as `overloaded`.

## Cause

A failover there stops a group for 500 to 700 ms. Members refused orders once their queue was 300 to 450 ms old, or 100 to 150 ms if it had stood for a while. Their throttle then cut the rate by a third, and went on refusing for a second after the queue had drained.

## Fix

A queue is no pressure while it is under 2 s old and shorter than what the group ordered in a recent calm second. A surge passes that length at once, and a standing queue outlasts the calm.

## Cost

An overload that creeps up is refused up to 4 s later, and orders may wait 2 s meanwhile.

## Test

`a_stall_as_long_as_a_failover_between_sites_is_not_taken_for_overload` in `crates/sim/src/drill.rs`, and the test in `carried.rs`.

## Tried, and left

- A higher limit for all bursts also ended the refusals, but made [a real overload](kb13-overload.md) much worse.
- Going by a member's own inputs left 14 refusals. One that has just been paused has few, and then gets a share of the next one's.

**A few takers still end as `fill_aborted`,** so the script mostly fails: 0 to 21 of 97,000 in a run. Those that were traced were ioc and fok orders in a few markets, sent up to 2.6 s before a pause.
That fits claims that wait for rivals, for 1 s (C4) or 1.5 s (C7) of a fill's 2 s. Two passes between sites take most of the rest, and a failover more. Nothing is lost, and it is safe to sign anew.
`failovers_on_long_links_abort_no_fill_that_waits_for_rivals` shows it, and is expected to fail. At 120 ms apart it needs no fault. Each way to end it changes the ledger's rules, and none was built:

| Way | Why not |
|---|---|
| Try the order again, or give a waiting claim a later deadline | It holds escrow longer, most of all in an overload or a partition. |
| Wait less for rivals on long links | A shelter must outlast the ties that it waits for, and the maker's group would have to trust the home's clock. |

The script's `--one-room` mode shows capacity that has been lost since `bc3b83e`, and not this fault. At four fifths of what that release holds, `dd38be1` failed 13,845 of 99,120 takers. It was not run again.

## On 240 peers

One run each on nine cores, in a `quick` build. Every action was answered, and every audit passed.

| Case | Actions a second | Longest lock, s | Takers that the network failed |
|---|---|---|---|
| Five peers paused for 30 s, one in the busiest group | 3,000 | 0.7 | 0 of 21,515 |
| 300 takers for one offer each second, five sweeps a second over 8 groups, and stale claims | 500 | 0.6 | None |
| 60 peers killed for 12 s | 300 | 2.5 | 10 of 1,847, in the 3 s after the kill |
| The same | 1,000 | 3.5 | 213 of 5,636, in the 4 s after the kill and the 8 s after the restart |
| 27 groups cut off for 20 s | 1,000 | 4.5 | 2,028 of 7,266, until 7 s after healing, and then 12 more at 15 to 17 s |

Even at 300 a second, the kill and the restart each fill the nine cores for about 2 s. At 3,000 the last three cases overload the machine until their load ends, with locks of 6.4 to 9.9 s,
and 2,452 actions had no outcome 30 s after the cut's run. The kill at that rate was as bad before this fix.
