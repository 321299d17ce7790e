# Behind, by time

## Problem

`status` said 4/4 with a spare 17 s behind ([the bug](bugs/spare-far-behind-is-called-ready.md)). A member on a slow host said that it was ready, and took inputs that it never put in a block. "Caught up" meant that its DAG was within 4 rounds of the others' claims, or 256 for the spare.

## Options

| Measure | Verdict |
|---|---|
| Fewer rounds for the spare | A round is 2 ms in one room and 150 ms in a loaded hub. And a resting spare hears of rounds only in answers, so on a thin line its lag reads 0. Not run. |
| Its own clock, less the time of its last commit | One figure for every cause. But a wrong clock, a quiet group or group time at half speed (G5) would each make a sound member unready. Not run. |
| `status` compares the members' heights | It sees every cause, but `/ready` and the member's own choice to take inputs would not. Not run. |
| The age of a sign that the others have gone on (chosen) | It needs only the monotonic clock, and is 0 in a group that stands still. |

It takes four such signs, since a member can be behind in four places:

| Where | The sign |
|---|---|
| It lacks blocks that two others have built on | For how long that has been so |
| Its line is slow, so that it gets all blocks, but late | The second longest round trip, which is not capped as the pacing's is |
| Its ledger is slow | The age of the first block that lies three rounds past a round that is decided and has not run |
| It rests, and answers are late | When it asked for the last complete answer that it has worked through |

**A wrong first try.** The last sign was cleared by any complete answer. On a line of 12 kB/s the spare was then called ready at over 5 s behind: each answer was complete, but twice as old as the one before. It is now cleared only by an answer with no news.

That sign rests on one member's word, so it counts only while the member rests. Otherwise a liar could make a working member turn inputs away.

## Who turns inputs away

Only a member that the group is doing without: the resting spare, or one that is out. If all three working members are slow, they hold their blocks back for each other, and to refuse inputs as `catching_up` would turn an overload into an outage.

## What was not done

The group does not slow down for its spare. That would let one member set the pace, which is what the spare exists to prevent. So a spare on too thin a line stays behind, and is shown as the fault that it is.

The limit is 2 s. A sound spare may rest for 0.6 s before it is nudged, and at four times the group's pace 2 s are made up in 0.7 s.
