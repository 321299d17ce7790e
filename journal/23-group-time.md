# Group time

## Problem

The ledger needs one time that never falls, that a wrong clock cannot steer, and that keeps timers firing after the
whole group's clocks jump forward and back. These choices were reasoned and then tested; the losers were not built.

## Options

| Rule | Fault |
|---|---|
| The median, but never less than before | After a jump forward and back, time stands still for the length of the jump, and no escrow times out. |
| Add each rise of the median to the time | Time stays ahead for ever, so every order is past its admit-by time. |
| Add half of each rise of the median | The gap closes. But a liar can swing the median between two honest clocks, and each swing adds half their skew, hundreds of times a second. |
| Credit each member with half of its own clock's progress, and take the second highest (chosen) | Timers take twice as long while the gap closes. |

Since group time cannot undo a leap, each member also ignores a forward leap of its own clock for 30 s. The cost is
that a group on a machine that was suspended keeps the old time for that long.

The chosen rule had a fault that the whole-network simulator found. After an outage, an old block ordered late lifted
its author's credit to the present, and half the outage was then added again. Group time ran 7 s ahead of every clock
(`b3ac028`). A liar's zero reading could still trigger the lift. Credits are now lifted only when two members' own
clocks have gone back, so that no sound member's credit passes its clock otherwise (`1d93b41`).

## Clocks that go back, and then mend

The outside checker saw two liars in turn throw a group's time 899,561,389 s ahead. We first set that aside as past the
promise. But the figure is half the time since 1970, so it was the credit for a step from a zero reading, and that needs
no liar. Four sound members whose clocks went back ten minutes and were then mended ended 260 s ahead. Machines that boot
in 1970 after a power cut and then find a time server ended 28 years ahead, and such a group never admits an order again.

| Fix | Verdict |
|---|---|
| Limit the credit for one step | It would cover the former liar too. But it changes an ordered rule, so a released log could replay to other headers. |
| A member never reads behind the group (chosen) | Readings are each member's own business, so no rule changes. It reads on from group time at half speed, which cannot pass a sound clock. |

The simulator had excused every group whose clocks were wrong. It now excuses only fast ones, and at once showed the first
fix to be short. Just after a quiet spell group time is old, so a reading could still fall to it and step up again, 73 ms past
the truth. A reading now also stays at or above the member's last.

Two members that lie within one commit of each other can still do it.

## A leap fires every timeout

On real machines the outside checker put all clocks 3 minutes back for 25 s. The members took the mending for a new
forward step, doubted it for 30 s at half speed, and then leapt 27.5 s. Every fill under way passed its 2 s deadline,
and every unacknowledged message made its group unreachable. One contest in 5,943 had no winner. We first narrowed the
promise to excuse those 30 s. But the doubt only moved the leap: any step of about 2 s does the same.

| Option | Verdict |
|---|---|
| Believe at once a step that mends a fall | The leap comes at the mending, and half as large. Clocks that were slow from the start still leap later. Kept, as part of the answer. |
| Doubt backward steps too | A short fall would cost nothing. But a clock that was fast from the start would stay fast for 30 s after its mending, and time that is ahead cannot be undone. |
| Have the ledger stretch its deadlines over a leap | No lag, for any size. But it changes ordered rules in fills, queues, panels and switches, and the ledger cannot tell a small leap from a quiet wait. |
| Cap each reading by group time and the time since | After a power cut the group would creep through the whole outage. |
| Each member makes up its own clock's steps at double speed (chosen) | No rule changes. The group lags for as long as the gap, so one over 10 minutes is still leapt. |

Only the last was built. The spare reads no clock while it rests, so it would have woken with the true time, and with one
restarted member made a leap. Every member now looks at its clock on each tick. A second reader, a model, found that we measured the gap from
group time, which stands still while a group is quiet: a fall of 1 s after five quiet minutes left it 151 s behind. The gap now counts from when group time last moved.

Takers that got no fill, in simulation on 40 ms hops, at 10 a second:

| All clocks of | 180 s back for 10 s | 180 s ahead for 34 s | 1.95 s ahead for 2 s |
|---|---|---|---|
| The hot group, before | 4 | 19 | 4 |
| All six groups, before | 5 | 64 | 8 |
| Either, after | 0 | 0 | 0 |

On real processes, `harbourline-check run --seed 1 --seconds 80 --group-fault all-clocks-back` had 61 claims refused as
unreachable before, and none after. The simulator no longer excuses a lost fill for a whole group's wrong clock.

## Quiet spells

After a quiet hour, all ordered readings are an hour old. If a round commits only two blocks and one has a bad clock,
the second highest reading is an old one. Such a round's inputs wait for the next round. Holding inputs until three
blocks commit in one round would be simpler, but a liar could then stop the group while another member has no slot.

## Waking for a timer

A member that woke by its wall clock would run rounds in vain for as long as that clock was fast. It wakes by its
monotonic clock instead, counting from the last commit that it saw.

Tests: `order/group_time.rs`, `clock.rs`, `wall_clock.rs`, and the `g5_` scenarios in `crates/replica`.
