# A flat stall limit

## The problem

With one faulty member, no two members may wait over 250 ms for a block. After two seeds failed, that had been loosened
to 40 message delays on slow links, on the belief that a spare needs about 35 to fetch a checkpoint and some log. Four
seeds of 100,000 failed even so (144, 4973, 24981 and 97271 at `5e4ca25`). The belief was true of the code, but the spare
had no need of a checkpoint. We restored the flat limit and looked at the longest waits, failing or not.

## What the traces showed

All four seeds were handovers, at which the spare is needed at once. We traced 144 and 4973 message by message.

| Cause | Cost on 10-30 ms links | Fix |
|---|---|---|
| The spare was offered a checkpoint, though the blocks that it lacked were in memory. | 100 ms | Memory comes first. |
| A new epoch emptied that memory, so the log was read, one small segment for each round trip. | 100-200 ms | The last epoch's end is kept for 128 rounds. |
| An answer that decided no round counted as no help, and earned a pause. | 100 ms each | A third member's new block is help. |
| The member that had left was still the spare's supplier, and the others waited their turn. | 100-130 ms | A new epoch starts every request afresh. |
| The others' first blocks of the epoch came too early, and were dropped. | A round trip | They are kept. |
| Everybody waited for the newcomer's slot. | 120 ms | It starts with a complaint against it. |
| A woken spare had to ask for what it lacked. | A round trip | The call brings it, if it is under 64 KiB. |
| An equivocator's other twin was awaited as if it were on its way. | 60 ms each | It is fetched at once. |
| The wait for a silent member grew to 180 ms with jitter and slow execution. | Up to 90 ms | A light group waits 90 ms at most. |

Groups whose second-longest wait was over 200 ms, with faults of one member only (`--only member,amnesia,replace,liars,twin`):

| After | Seeds | Over 200 ms | Over 250 ms | Longest |
|---|---|---|---|---|
| The first three fixes | 10,000 | 42 | 5 | 338 ms |
| The next four | 10,000 | 3 | 0 | 238 ms |
| The eighth (`aefff57`) | 20,000 | 5 | 0 | 236 ms |
| The ninth (`d48d1a1`; without `liars`, and with other changes to pacing) | 8,000 | 0 | 0 | 180 ms |

A later run of 176,000 seeds had one wait of 263 ms. A member waited for a quorum, called the spare, and then waited as
long again for the silent member's slot. The second wait now ends at most half a wait after the first. The first
try had no floor, and cost slots on long links before their round trip was known; a test caught that.

## Choices

- Reading on through several segments of log in one answer was the first idea. It would have kept the disk on the path, at
  one read for each segment, where memory already had everything.
- The cap on the wait is for groups with small commits only. A busy group's members really are late by their work, and a
  spare that is woken in vain doubles its messages when it can least afford that. We did not measure a cap there.
- A floor on the time between checkpoints would have hidden the first cause, by making the simulator's tiny checkpoints rare.

The limit is not a promise for any link. It holds for the simulator's, of up to 30 ms one way. A failover takes the wait
and about four message delays.
