# What a flooder costs

## The problem

With a flooding member in every group, the takers' p99 was six to eight times the sound one. The liar adds 200 made-up reads to
each frame, and to each ordering message eight blocks for far rounds and a request for the whole log. It was not changed.

Runs are of 32 peers on 9 cores of a shared machine, at 2,000 actions a second with a 6 s window, one or two a row. The sound
p50 / p99 was about 17 / 33 ms. Other work made the p99 vary twofold, so the medians are the better guide.

## What was tried

| Step | In the window | What it showed |
|---|---|---|
| Before | 158 / 259 | The guess was the reads. A profile put 49% of all CPU in the honest peers' log threads, reading the same 4 MB again and again. Their own syncs waited behind those reads. |
| Read the log on its own thread, serve repeats at 2 MB/s, check few far blocks | 35 / 73 | A member that catches up moves forward, so it loses nothing. |
| Drop everything from a peer that keeps passing its rate (in `5e7c1ec`) | 27 / 110 | Worse in the tail. The flooder became a silent censor, and its own group found that out route by route. |
| Drop only the kind of input that it overdrew | 25 / 62, 25 / 99 | |
| The same, with a fifth of the rate of reads | 23 / 76, 25 / 207 | No clear gain, so the documented rate stays. |
| Its group warns of it, and a member in disgrace gets a twentieth of that rate (chosen) | 21 / 106, 22 / 324, 27 / 142 | About 20 / 40 after the first second, in two of the three. |

Before the last step the honest peers used 15 s more CPU than in the sound run, and the flooders 8 s more. The honest part was
1.1 million reads that were each *within* their link's rate. No single receiver can tell those from a stranger's reads that an
honest gateway passes on. But the flooder's own group sees the far blocks, and can say so.

What remains on 9 cores is the first 0.3 s, when eight flooders fill the cores and every peer starts to touch its reserve of
memory: 28% of the busiest 0.2 s went on clearing pages. On 16 quiet cores the p99 was 54, 49 and 55 ms against 60, 54 and 52
without faults ([14](14-failing-over-on-a-quick-network.md) has the command).

## Why passing a rate is not proof

A peer that wakes from a pause reads a whole backlog at once, and strangers can fill an honest broker's rate. So a link over its
budget is only left unread, which loses nothing. Shunning takes 16 separate offences, and honest peers now keep to the rate as they send.

## What is left

A flooder that sends only reads, and stays within each rate, is not found. It costs what the table's fourth row does.
