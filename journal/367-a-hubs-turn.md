# A hub's turn

## The problem

On 40 slow machines the hottest member's loop was in a turn for 17 s of 20, and on a processor for about half of that. Each commit gave it 31 frames for other groups, and each was a packet through a tunnel.
A commit is three exchanges, and each waits for the slowest of three such loops. So the hub's took 18 ms, and a quiet group's 7.

## Choices

| What held up a vote | Options | Choice |
|---|---|---|
| The writes of the commit before | A thread for sockets; writes in slices | Slices, with mates first. A thread adds two wake-ups to every frame, and two cores have none to spare. With more cores the crew writes what a slice leaves. |
| A burst of requests | A limit on checks in a turn; on bytes read | Bytes. The rest stays in the sockets, and not in a second queue that the rules for overload cannot see. |
| The ledger's lock, which duties took each second and private reads every 250 ms | Copy out what they need; have the ledger pause | A pause between two commits. It costs the ledger one turn of the loop. |

A slice is at least as long as the turn's other work, so a full loop still gives half of its time to writes.

## Result

60 assets at 16,000 actions a second on one machine. The hottest three had one core each, and 120 µs added to each send.

| Three alternating rounds | Taker's p50/p99, ms | The hottest three, s |
|---|---|---|
| Before | 171/971, 114/637, 106/693 | 24.7, 25.0, 24.8 |
| Slices of 0.5 ms, with entries 365 and 366 | 115/1006, 109/1126, 99/822 | 23.1, 23.5, 23.3 |

The median fell and the p99 rose. With few links, such slices by themselves gave 88/191 against 85/176, in ten noisy pairs: a claim that waits behind a turn is no better than a vote that waits behind writes. So a slice is now 2 ms, which was not timed.

| Three more rounds, of one build with switches | Taker's p50/p99, ms | All peers, s |
|---|---|---|
| No slices, light turns, held checks or [rests](368-orders-share-frames.md) | 88/493, 95/323, 104/990 | 237, 237, 239 |
| All four | 96/651, 93/313, 98/607 | 229, 229, 232 |
| And the scheduler's batch class | 89/394, 82/416, 99/521 | 222, 224, 231 |

So they save 3% of the processor time, and **no gain in the wait was shown**. In every run the p99 was that of the first second, after which it was about 200 ms.
The trace steps from silence to its full load there. By a profile of a smaller network, handshakes are 3% of that second and first touches of memory 1.4%, so cold links are not the cause.

The last two choices were not timed. In the replica's simulation a caller now waits for two jobs at most, and without the pause over twice as long.

## More cores

At 15,000 of its own actions a second, a hub's loop takes 10 µs for each. Signatures are still 31% of that beside a crew of two, answers 13%, sockets and TLS 13%, decoding 8%, routing 8% and seals' keys 5%.
So taking TLS and decoding off the loop would gain a fifth at most, and was not built.

A replayer used half of its cores, and sent 7 s late at 160,000 a second. It now uses all.
