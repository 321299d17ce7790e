# An overload held locks past 10 s, and outlasted its cause

**Partly fixed.** [Entry 680](../680-what-is-left-of-an-overload.md) says what is left. In the simulator's `surge`, `known_issue_at_half_as_much_again_the_slowest_cancels_take_over_a_second`, `known_issue_at_three_times_refusals_take_over_a_second` and `at_three_times_its_best_a_network_goes_on_working_and_refuses_within_a_second` are expected to fail.

**The fix below has since been replaced by [a window before signing](../310-a-window-before-signing.md).**

## Found

Known as KB13, from [entry 215](../215-one-overload-rule.md). An independent test of load showed it on real peers (`stress-kb13-surge`).

## How it showed

Twelve peers on one core were offered four times what they held, for 20 s. Locks lasted up to 18 s, and up to 95% of takers failed for 20 to 42 s afterwards.

## Cause

- A block was bounded in bytes and not in time, so a starved group took up to 4 s for each of a fill's commits.
- Brokers held no client under 4,000 actions a second. So each refusal cost two hops each way, and the core did little else.
- Slow routes looked dead, and brokers sent all that was outstanding again: 50,000 copies in the first 3 s.
- Starved members heard each other late, and refused as `group_unreachable`, which nobody slows down for.
- The Rust client took refused requests for lost ones, and sent 2,048 at a time for free. So did the questions about their fates, 15 s later. In Python each kept its own pace.

## Fix

[The manual](../../docs/protocol/gossip.md#overload) has the rules.

| Where | What | In place of |
|---|---|---|
| Member | A block's share for requests falls while commits are slow, and streams always go first | A fixed size, and streams passing only a long queue |
| Member | It allows for queueing before it says that it is alone | A fixed wait |
| Broker | Its clients' rate follows what the group answers | Halving to a fixed floor |
| Broker | Copies are paid for by answers | No bound |
| Clients | One window, or line, for what follows an overload | Free copies |

## Trials

The script's load, in a `quick` build. Each is one run, and the steps add up. The first three rows are at 24,000 to 28,000 actions a second, and the rest at 30,500.

| | Longest lock, s | Takers failed in each 5 s after, % |
|---|---|---|
| Before | 9.2 | 77, 66, 53, 25, 0, 0, 38 |
| The client's window | 11.0 | 78, 76, 65, 47, 0 |
| And the block's share | 6.3 | 62, 14, 0 |
| And the allowance for failovers (KB14), at first by a member's own last second | 8.5 | 64, 40, 2, 0 |
| And the brokers' limit of entry 215 | 8.5 | 66, 0 |
| And that limit following answers, the bound on copies, a cut at the first slow block, and a stricter allowance | 4.6 | 12, 0 |

What did not help:

- Going by the time that the queue would take to drain, with three times the limit for bursts and no throttle at the member. Queues of 10 s built up in the first seconds.
- Dropping that throttle from the final design: 57% and 1% failed after the surge.
- Aiming at commits of 250 ms. A starved round takes that long when it is empty.
- A broker's limit that rises whenever refusals stop. They come a second or two late, so it let the flood in again and again.
- Counting the age of an unordered block as pressure. The simulator did no more, and recovered later.

## Cost

- A group whose commits are slow for another reason, such as two slow disks, orders an eighth as much in each.
- If a route fails under a burst that is far above its recent load, the broker sends only part again, and clients the rest, a little later.
- Brokers refuse a heavy client's cancels sooner, when the group is refusing cancels.

## What is left

The network does little useful work during such a surge: 93% of takers fail, since cancels alone exceed what the core holds. In the simulator it does 41% of its best and 3% of its fills.
`at_three_times_its_best_a_network_goes_on_working_and_is_soon_back_to_normal` asks for 80% and 70%, as it did in entry 215, and is expected to fail.

A second attempt on that test failed too. Its "best" of 1,000 actions a second is now an overload itself, of which the peers do 660. At three times that, clients' frames alone take 26 to 39% of
all processor time, against 8%. That leaves about 80% of the best if nothing else is wasted. Lowering the floors of the member's queue and throttle, the brokers' margin and their free copies gave
46 to 51% of its actions and 11 to 16% of its fills, against 46% and 11%, and none was kept. At 600 and 1,800 a second it does 71% and 34%.

Each refused order needs one ordered read to prove that it never ran. The surge above offers 610,000 actions to peers that hold about 7,500 a second. So by arithmetic, asking about those that were refused takes about a minute, however the questions are paced.
A proof for many at once needs a new kind of read and of answer, which format 3 cannot decode, and was not built. No present record can stand in for it: a broker's refusal is one peer's word, a liar may
still have the order run until its admit-by time, and whole commits are private.
A fate that is asked 20 s late needs a search of history. After the largest surges, up to a quarter of the actions still awaited their outcome 70 s later.

## Test

`a_surge_holds_no_lock_for_long_and_is_over_within_ten_seconds` in `crates/sim/src/surge.rs`,
`the_fates_of_a_surge_are_asked_no_faster_than_the_group_answers` in the Rust client, and `test_refused_orders_go_again_at_one_pace_and_hold_up_no_cancel` in Python.
`crates/cli/tests/replay_overload.rs` is back too, though its surge is too short to show the fault. Each rule also has its own test, in `share.rs`, `queue.rs`, `backpressure.rs` and `requests.rs`.
