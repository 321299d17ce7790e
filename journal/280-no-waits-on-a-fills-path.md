# No waits on a fill's path

**Problem.** Three timers each held a fill's step for a few milliseconds, to save a packet or to make a larger batch of signatures. A fill met them up to twelve times.
Stage timings under load put routes at 10.5 ms of a median 79, and certificates at 8.9. Their floor is one hop each.

**Options.** Keep them; set them to zero; or delete them. They were deleted, since commits already pace every step that they held. `node/src/retired.rs` lets old configs load.

A taker's p50/p99 in ms, on six two-core hosts of one machine, in three alternating rounds. Each row includes those above it.

| | 5,000 a second, with dear sends | A hub, 16,000 a second |
|---|---|---|
| Before | 67/119, 68/122, 69/114 | 86/200, 93/198, 83/170 |
| No rests on links for a fill's steps | 67/117, 67/125, 67/115 | 87/192, 84/171, 87/163 |
| No timer for a hub's checks | 64/112, 62/115, 61/108 | 88/188, 87/175, 84/161 |
| No hold on header signatures | 61/112, 60/103, 61/109 | 83/176, 87/178, 82/162 |

Together they gain a tenth, for 2% more processor time and 10% more frames. The rests alone made no difference that these runs can show. They went because they were two settings and two kinds of message.
A real hub has 59 partners and these had 8 at most, so more of its links were quiet, and a quiet link never rested.

**A wrong measure.** `sim`'s count of costs ran on a seed whose peers take themselves for spread over sites. It now runs as one room. There, frames for an action under load rose from 1.54 to about 2.
