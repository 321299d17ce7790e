# What a hub's machine pays for

**The aims** were 0.55 of the baseline's processor time for all peers, and a free loop at the hub. **Both were missed.** [1110](1110-what-the-hub-pays-for.md) is the account of the member. This is that of its machine, whose packets cost two thirds as much as the member computes.

The figures are from [the runs on 40 machines](1100-forty-machines-on-the-standard-load.md) at the peak: counters from `957b7f96` with seed 7109, and kernel samples from `29b6421a`. Counters are means over 19 s, of which 4 are the warm-up. So the peak's own are about a sixth higher.

## Frames, calls and wake-ups

| Each second | A hub's member | A quiet member | A spare | All 240 |
|---|---|---|---|---|
| Frames for streams and words | 722 | 34 | 0 | 11,261 |
| For requests | 60 | 60 to 107 | 38 | 18,270 |
| For answers | 324 | 33 to 73 | 0 | 12,609 |
| For ordering | 56 | 53 | 6 | 12,173 |
| For upkeep | 23 | 16 | 8 | 3,710 |
| Writes, with those to clients | 1,222 | 240 to 321 | 84 | 68,603 |
| Reads | 2,136 | 215 to 284 | 92 | 66,175 |
| Turns of the loop | 403 | about 280 | 109 | 57,931 |
| Syncs | 14 | 22 | 0 | 3,667 |
| Times that a thread got a core | 2,612 | | | 127,671 |

A hub's machine took in about 3,700 packets a second and sent 2,700. By subtraction, a third of those were bare acknowledgements.

| A hub's machine, in cores | |
|---|---|
| The member's loop, ledger and history | 0.33, 0.25, 0.04 |
| Five spares, which are also brokers | 0.13 |
| The load's client | 0.09 |
| The machines' tunnel, and the kernel's workers that serve it | 0.18, 0.08 |
| Interrupts, within the rows above | 0.08 |
| First touches of memory, likewise | 0.05, and 0.12 in the second after a checkpoint |

We had taken the kernel's workers for the disk's. They are the tunnel's, so a packet costs about 60 µs here, and would cost less on a real network card.

## Wrong guesses

- **Upkeep** is a sixth of a report's frames, and looked like gossip that grows with the square of the groups. It is mostly the start: with 12 groups, 5 s had 5,602 such frames and 25 s had 9,588. Pings and their answers are 4% of the frames under load.
- **Empty rounds.** At the peak 5% of commits were for upkeep alone, and a quarter of the syncs were for blocks with no inputs.
- **Idle timers** are about 2% of a quiet member: the watch for an upgrade, the scrubber and history's naps.
- **Threads that hand over single items.** There are none. A quiet peer does all on its loop, and a hub hands over once a commit.

## What could go

| Idea | Verdict |
|---|---|
| Requests ride with words | [Built](1292-orders-ride-with-words.md) |
| Answers ride with the next words | 324 frames a second, for about 25 ms on every taker's way. Reasoned to be even. |
| Later acknowledgements | Linux bounds their delay by the round trip or 40 ms, whichever is longer, and these links are within one site. |
| Datagrams with lazy reports | They would save that third of the packets, and find a loss a second later. [Prompt reports cost more than TCP](1080-links-that-lose-packets.md). |
| One relay at each site for a hub's words and requests | The only idea with a factor in it: about 3,000 frames would become a few hundred. Words need no trusted route, but requests do, and relays would need choosing, limits and failover. Not built. |
| Fewer looks for lost packets | Kept. Each is a system call, and they were 0.5% of a quiet member's samples. A near link with no loss now gets one in 400 ms and not 40, which was not timed again. |

A third of all certificates were ordered as well as their words: 1,992 a second, against 4,211 that were spared.

## The loop, and more cores

A hub member's samples with a crew of two, at 10,000 actions a second on four assets: the loop 49%, the ledger 33%, the crew 10% and history 5%.

| The loop's 49 points | |
|---|---|
| Signatures and proofs | 12 |
| Sealers and parts | 5 |
| Sockets and TLS | 7 |
| Decoding | 3 |
| All that follows a certificate | 6 |
| Admission, ordering and the rest | 16 |

With two cores, more threads only share the same cores. With eight, the crew takes most of the first two rows, which leaves the loop about as long as the ledger. Nothing more was moved.

**The aim of 400,000 offers and cancels a second in one room was missed by over six times.** These are 16 peers on one machine, each with a crew of six, and 4.5% of fills. Its host gave it about 13 of its 32 cores, so this is no measure of eight cores for each member.

| Actions a second | Runs | A taker's p50 / p99, ms | Actions refused |
|---|---|---|---|
| 60,000 | The best of six | 258 / 466 | 3 |
| 120,000 | One | 958 / 2,855 | 295,640 |
| 200,000 | One | 1,019 / 3,211 | 355,407 |
| 400,000 | One | 1,352 / 15,073 | 735,474 |

In that best run a hub's loop took 9 µs for each of the network's actions, its ledger 4 and its crew 9. So with few fills **the loop is the first limit,** at about 110,000 a second, and the ledger the next, at 245,000. With so few peers, each also brokers a sixteenth of all actions, which overstates the loop.
Emptying the loop could so give twice as much, and 400,000 needs a quicker ledger too.
