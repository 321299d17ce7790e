# Packing waits for a calm time

**Problem.** In a run of 160 s on 40 two-core machines, a second's p99 rose from 400 ms to over 1,000 for 4 to 8 s, about every 18 s. We suspected checkpoints and the allocator.
But a hub closes a file of history every 19 s, and by [its speed](380-packing-history.md) packing one takes such a core 4 to 6 s. The packer was to work a quarter of the time, so the next file came before it was done, and it then took no rests. That is worked out, and was not watched on those machines.

The lowest priority does not hide that. Two virtual processors share a core or a quota with their host's own work ([02](02-what-the-network-costs.md)).

| Option | Verdict |
|---|---|
| Always rest | It spreads the cost, which is still a quarter of a core on the machines that have least. |
| The scheduler's idle class | It is still a priority inside the machine. |
| Stop within a file | The scrubber's thread would stop with it, and so would thinning. |
| **Begin no file while the event loop is busy** | Chosen. A file that has begun goes on slowly. Thinning never waits. |

*Busy* is 12% of the loop's time for each core. So a hub on two cores waits through the peak, and one on eight does not.

**Afterwards.** One run of ten minutes, on other machines, had no such rhythm: the correlation of a second's median with that 18 s later fell from 0.28 to -0.05. Averaged around 23 checkpoints, waits did not rise either.

**The aim of no minute over 1.3 times the first is still missed.** The median second's p99 in each minute was 309, 276, 492, 679, 879, 546, 480, 526, 1,153 and 553 ms.
One of the hub's members took 32 ms to execute a commit, and its mates 17, so they waited for it. We take its machine for the cause, but did not show that. A loaded group does not trade a slow member for its spare.

**Cost.** History that waits takes 1.7 times the space. It may reach the archive meanwhile, and is then packed there.
After a restart the scrubber finds such files as it reads them, at 4 MB a second. At first it skipped the archive, so a restart left them unpacked for good.
