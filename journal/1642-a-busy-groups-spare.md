# Less work for a busy group's spare and slow member: tried, and not kept

It is in one patch with [1641](1641-certificates-on-demand.md#why-it-is-not-kept), which says why. "Kept" below means kept in that patch.

## The problem

A resting spare polled its three mates in turn. In the hub each answer was hundreds of kB, made in one turn of a member that others were waiting for. That made the member late, the lateness woke the spare, and it woke far behind. A member that had lost its slot for slowness still worked out its part of every seal's key, though two parts of three others are enough.

## The options

All ran at the peak on [1640](1640-format-8-on-forty-machines.md)'s second set, on top of [1641](1641-certificates-on-demand.md). Waits are a taker's in ms, and each is one run.

| Option | Runs | Outcome |
|---|---|---|
| Polls, as before | 915 / 1,903; 810 / 1,640; 1,116 / 2,093 | |
| The spare stays awake while its group is busy | 1,438 / 3,158; 1,112 / 4,424; 891 / 1,681 | Dropped. With no slot of its own it checked every input, and became the slowest. |
| **It rests, but is sent each block while the group is busy. A member without a slot gives no parts.** | 732 / 2,478; 673 / 1,622; 790 / 2,683 | Kept, with [the new valve](1780-a-valve-driven-by-load.md). The hub's loop ran 0.27 of a core, against 0.33. |
| A slow member loses its slot but keeps its route (`soft-demotion.patch`) | 1,124 / 3,617; 1,141 / 2,458; 742 / 2,658. Without, in turn: 1,567 / 4,727; 732 / 2,478 | Dropped: no clear gain, and one more state. |
| A turn of the loop ends at 64 kB, not 128 | 1,833 / 5,775; 1,217 / 7,741 | Dropped. |

With the old valve it ran only beside 1641, at a time when the hosts were slower, so its own gain in waits is not known.
