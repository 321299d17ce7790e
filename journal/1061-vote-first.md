# Vote first

**Problem.** A hub's round took 110 ms where its hop takes 40 ([1060](1060-where-a-round-goes.md)). A tick ended after 128 KiB of blocks, so a round's blocks took four or five turns, and each of those also read, checked, delivered and wrote for everyone else. A quiet member sent its signature on a header, then its words and answers, then synced, and only then sent its block in a second pair of frames.

**Choice.** In a spread group a member takes a round's blocks in one tick, and makes its own. It certifies, gives words and serves fetches only once that has left, or after an eighth of a round trip. The sync runs on the loop before the turn's other writes. Between two blocks all else gets one whole tick, or a member that is always behind would never sign.

A millisecond in a round costs a taker about 7.5, and one after a commit costs 3. That is why the block goes first, though words then wait for the sync. One room is unchanged.

## Figures

A taker's p50 / p99 in ms. *Before* has the same checks and seals.

| Where | Before | With this and [1062](1062-certificates-wait-for-words.md) |
|---|---|---|
| 15 hosts of two cores on one machine, 88 peers, 36,000 a second, alternating | 1,745 / 3,903; 1,528 / 2,949; 1,178 / 1,993 | 1,389 / 2,589; 1,034 / 1,886; 1,059 / 1,751 |
| The hub's mean round there | 92; 91; 88 | 88; 80; 78 |
| All peers' cores there | 15.1; 14.9; 14.6 | 14.6; 14.0; 13.8 |
| 40 machines at the peak, once | 1,266 / 2,331 | 887 / 1,565 |
| The hub's mean round; all peers' cores | 75; 21.2 | 63; 21.4 |
| 40 machines at 25,000, once | 803 / 1,460 | 612 / 1,104 |
| The hub's mean round; all peers' cores | 67; 18.8 | 53; 19.5 |

The hosts took 0.31 of a core in the first peak run and 0.19 in the second, so that pair flatters it. Quicker rounds are more rounds, which is why the processor time did not fall.

**By itself** this ran once on the 40 machines, on a slow set, and tipped into overload as its parent did: 1,677 / 15,565 against 1,604 / 15,466. On four shared cores, with 40 peers at 2,500 a second:

| Two runs of each | Before | This alone | With 1062 |
|---|---|---|---|
| Frames a second for ordering | 2,394; 2,469 | 1,716; 1,750 | 1,715; 1,700 |
| For streams | 2,151; 2,228 | 1,778; 1,807 | 1,608; 1,571 |
| Turns a second | 8,297; 8,736 | 7,409; 7,701 | 7,237; 7,018 |
| Cores | 2.55; 2.23 | 2.41; 2.31 | 2.22; 2.12 |
| A taker's median | 546; 508 | 487; 473 | 499; 525 |

That machine was busy, so only the counts are sure. The middle column also drops the second word of a claim, which only the old matching read.

## Options

| Option | Result |
|---|---|
| Only hold the signature for the block's frames | Ordering's frames fell from 2,620 to 1,474, and the hub's round did not move. It is part of the choice. |
| Put off the peer's deliveries, and not the replica's certificates | Rejected on paper. The replica would be certified past what the gate for private reads has seen. |
| Vote without checking, and attest later | A vote carries parts of seals, which may only follow the check (J3). |
| The hub's members at nice -15 | 892 / 1,638 against 1,008 / 1,692, before this change. It needs a privilege. |
