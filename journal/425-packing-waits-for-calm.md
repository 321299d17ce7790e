# Packing waits for a calm time

**Problem.** In a run of 160 s on 40 two-core machines, a second's p99 rose from 400 ms to over 1,000 for 4 to 8 s, about every 18 s. We suspected checkpoints and the allocator.
But a hub closes a file of history every 19 s, and packing one takes such a core 4 to 6 s. The packer was to work a quarter of the time, so the next file came before it was done, and it then took no rests.

The lowest priority does not hide that. Two virtual processors share a core or a quota with their host's own work ([02](02-what-the-network-costs.md)).

| Option | Verdict |
|---|---|
| Always rest | It spreads the cost, which is still a quarter of a core on the machines that have least. |
| The scheduler's idle class | It is still a priority inside the machine. |
| Stop within a file | The scrubber's thread would stop with it, and so would thinning. |
| **Begin no file while the event loop is busy** | Chosen. A file that has begun goes on slowly. Thinning never waits. |

*Busy* is 12% of the loop's time for each core. So a hub on two cores waits through the peak, and one on eight does not.

**Cost.** History that waits takes 1.7 times the space. It may reach the archive meanwhile, and is then packed there.
After a restart the scrubber finds such files as it reads them, at 4 MB a second. At first it skipped the archive, so a restart left them unpacked for good.
