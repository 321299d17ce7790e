# A fence in place of the delay for cancels

**Problem.** A new market delayed cancels by 50 ms and four round trips, which is 370 ms between sites 80 ms apart. The delay must outlast the slowest claim that a member can have read, so every cancel paid for the worst case.

**Options.**

| Option | Result |
|---|---|
| A shorter delay | At 210 ms it is as quick as a fence and costs nothing. But a liar then took its offer from a sweep of a third group in 12 of 20 races. |
| Wait until the other group's stream shows a later time | One way, and free in a busy market. But a clock that is a few rounds ahead would give a last look. Not built. |
| Wait for an acknowledgement | Unsafe by reading: acknowledgements count out of order, so a liar could order one and leave out the claim before it. |
| Wait for a numbered answer: a *fence* | Built. `AskTop` and `FreshTop` already are such a pair, so no message is new. The trader won every race. |

**The floor** for a fence is a crossing and a commit each way, which is five rounds, or 215 ms here. A light run gave 404 ms for a cancel, against about 210 with no delay.

Three alternating rounds with `replay --as-founded`, as p50/p99 in ms.

| Load | | Delay | Fence |
|---|---|---|---|
| Three sites, 48 peers, 12,000 a second | Cancel | 600/1313, 609/1241, 606/1073 | 471/954, 468/985, 463/942 |
| | Taker | 449/1200, 455/1141, 456/903 | 466/962, 460/996, 458/896 |
| One room, 5,000 a second | Cancel's p99 | 130, 132, 128 | 125, 139, 116 |
| | Taker | 51/101, 55/110, 53/97 | 58/110, 58/135, 55/104 |
| A hub, 16,000 a second | Cancel's p99 | 165, 174, 165 | 185, 170, 171 |
| | Taker | 82/179, 93/203, 86/181 | 84/176, 86/166, 81/167 |

Fences cost 8% more processor time under the first two loads, and 7% more disk between sites. In a nearly idle room they cut a cancel's p99 from 89 ms to 55, and raised a taker's from 34 to 46.

**Choice.** A fence is the default from a round trip of 20 ms, and one room keeps its 50 ms. A market can ask for either. Only 0 and 80 ms were timed, so the boundary is a guess: it is where groups begin to give words.
A market that was founded with a delay keeps it, since some want that as a speed bump.

A fence gives up after 1,001 ms, just past the longest delay, so that a group which is down cannot keep offers from their owners. That number also stands for a fence in a genesis file and in a market's id.
So no format changed, and a program that only needs the longest wait reads it rightly.

**Missed.** In one room a cancel still pays the 50 ms. A delay of 25 passed 20 seeds of `sim --fairness`, but work takes no time there. A loaded member's claims do take longer, so it was not lowered.
