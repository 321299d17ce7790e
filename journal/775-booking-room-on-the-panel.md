# A group books room on the panel

## Problem

A panel group must bound what it stores for each participant. At that bound it refused marks, so [funds stayed locked](bugs/panel-handovers-fill-the-panel.md) until an absent group was back.

## Options

| Option | Result |
|---|---|
| Count each open sweep at the largest size. | Not built. About 400 sweeps would fill a share. |
| Leave out a pledge that the partner has acknowledged. | Not built. It needs a new form of mark, and does nothing for the marks among three or more. |
| Book each pledge as it is made, and give up every undecided fill once any share is full. | None of a home's 2,700 sweeps settled. Those that had their grants were given up with the rest. |
| **The same, but check a share only at the step that would add to it.** | Kept. 938 of those settle, the rest are refused, and none is in doubt after 10 s. |

A fill that is over stays booked until the panel may forget it. At first it stayed booked against all its groups, so the absent one's cases had sweeps among the others refused. Now it counts only against those that lack the outcome.

A sender that obeys the total would let two over-faulted partners stop all its trade. So each share is sure of 1 MiB, on both sides.

## Costs

- A booking is an upper bound, so a share grew from 40 to 56 MiB, to hold a full window in each direction as before. An over-faulted group can have a panel group store 1 MiB more for each group.
- Thousands of wide sweeps at once are refused as `overloaded`, with no fault.

A group that gave up a sweep for want of room can still adopt another's mark to commit it, which is booked beyond the limit. That takes a full share and a second cut, and no test shows it.
