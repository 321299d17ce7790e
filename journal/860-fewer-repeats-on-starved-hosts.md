# Fewer repeats on starved hosts

## Problem

[Locks outlast 10 s on a starved host](bugs/core-healed-split-holds-escrow-on-few-cores.md). Does ending them wait behind new work, or repeat itself?

By the code, it does not wait for a block: a stream's extract takes the first one with room, and has twice the room of requests. It does repeat itself, in three ways.

## Tried

[The patch](trials/fewer-repeats-on-starved-hosts.patch) cuts each of them. A cell has the locks of over 10 s in one run of the simulator's `long_locks`, whose processors fall to so many kB a second for 30 s.

| | 30 | 40 | 50 | 60 | 70 | 85 | 100 | Sum |
|---|---|---|---|---|---|---|---|---|
| As it is | 100 | 114 | 121 | 123 | 127 | 66 | 84 | 735 |
| A give-up or appeal takes one route, not three | 86 | 99 | 112 | 108 | 120 | 82 | 28 | 635 |
| A backup sender waits up to 2.4 s, not 0.6 | 107 | 114 | 120 | 120 | 151 | 72 | 76 | 760 |
| A stream's repeats are 2 s apart, not 0.5 | 100 | 114 | 118 | 127 | 126 | 63 | 86 | 734 |
| All three | 86 | 102 | 115 | 102 | 115 | 90 | 53 | 663 |

On 16 real peers, about 5,000 fills were open at their home in an even split, with none granted. All peers moved to one core as it healed. These are the seconds until none was open, in alternate runs of a debug build.

| | Runs |
|---|---|
| As it is | 2.3, 2.0, 2.1 |
| All three | 1.6, 2.1, 2.4 |

That is a third of the first case's fills, so it does not show that case to be fixed.

## Choice

None was kept. The best spares 14% of the long locks and meets the limit at no speed, and it would have an appeal wait for a backup beside each faulty member.

## The outside checker, starved

`harbourline-check run --assets 4 --traders 8 --seed 1 --seconds 30 --rate 8` ran once, without the patch, on one core beside six busy loops. It broke three checks, and none of safety:

- A group made no commit for 10.9 s, with no outage. No order of work inside its commits could end a lock meanwhile.
- A book stayed crossed for 10.4 s.
- "Pending at most 10 s" broke nine times. The five that it printed were locked in a commit of over 8,000 records, and released four commits later, after 18.5 s. Their clients had no answer, so it reported no end. A liar flooded in that run, but what filled the commit was not traced.
