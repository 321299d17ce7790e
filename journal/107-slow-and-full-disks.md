# Slow and full disks

## A member with 200 ms syncs

It loses its slot, but answers pings, so its routes stayed open and each input through it waited for its disk. Others cannot tell that from a slow ledger. The member can, so it now says that it is not ready,
and the existing failover does the rest.

A threshold alone would take all four out when their disks stall together. So it stands aside only while it is the one member without a slot. That version (`2add435`) had two faults, which the simulator found:

- An idle group has no syncs, so a disk that had recovered stayed slow for ever. The member now probes it.
- The spare is without a slot whenever all is well, so one slow sync kept it out. It is on no route, and is now exempt.

A third was reasoned. Others keep up their complaint against a member that is down, so among four equally slow disks the first to be late would stay out. Members now tell each other when they are sluggish.

Taker's p99 in ms, with the fault in one working member of every group:

| | No fault | Slow disk | Paused or killed |
|---|---|---|---|
| Simulator, 3 ms hops, at the first version | | 156 | 190 |
| 16 real peers, seed 1 | 53 | 141 | 140 |
| The same, seed 2 | 79 | 124 | 106 |

The real runs shared 32 cores with a load average of about 45, so they show only that the two faults cost about the same.

## Running out of space

One member's word cannot stop new orders, or a liar could stop trade. The group refuses them when two members are short, or one is and another is silent. The refusal has its own reason between peers,
because `overloaded` makes gateways hold back cancels too.

The tests only raise the reserve. We then ran 8 peers at 5,000 actions a second on one file system of 460 MB:

| Reserve | Result |
|---|---|
| A tenth | A peer hit the end of the disk with no warning, and 56,149 actions got no answer. We think that new log files and checkpoints passed the 46 MB between two looks. |
| A quarter | Every action was answered. Orders were refused from 101 MB free, and cancels went on to the end, with 16 MB left. Of 73,186 cancels, 8 were refused. |

Cancels are recorded too, so the reserve buys time and no more.
