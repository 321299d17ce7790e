# Coming back under load

## Problem

On 40 machines a restarted member of the hub took 17 s to be of use, and up to 38 s on a starved one ([the bug](bugs/cut-after-a-restart-stops-the-hub.md)). The aim was 5 s at the peak, and to catch up four times as fast as the group runs.

We rebuilt it on four shared cores: two groups at three sites, 1.2 million traders, 20,000 actions a second, and a member of the quote's group killed for 6 s. Its checkpoint had 31 MB, with about 19 s of log after it. Other work left each peer under half a core, so the processor times say more than the clock. Each figure is one run.

| Step, before | Clock | Processor |
|---|---|---|
| Load the checkpoint, and read the log's files | 2.1 s | 0.7 s |
| Replay, on the event loop | 6.6 s | 3.1 s |
| Fetch what it had missed | Not done after 14 s more | 3 s, of 14 |

The member fetched at 1.5 times the group's pace, and mostly waited.

## The limit

The hub's ledger takes a fifth of a core at the peak, and one commit needs the last one's header. So nothing that runs the log can pass five times real time, and the log holds up to 30 s. **No replay, however quick, meets 5 s. Only a fresh checkpoint can.** The profile of a replay is flat, with no function over 5%.

| Option | Verdict |
|---|---|
| A checkpoint every 8 s | It bounds the replay, but the busiest group pays for it all day, and checkpoints [show in its tail](06-gentle-checkpoints.md). Not run. |
| Frequent checkpoints only while a member is away | It pays just when the group has no slack, and for as long as the member is gone. Not run. |
| Vote before the ledger has caught up | A certificate needs three ledgers, so the group gains nothing. |
| Ask for a checkpoint during the replay (chosen) | [Entry 28](28-restart-time.md) rejected that, since it leaves a gap in the member's history. It has been able to fill such gaps since, and trades meanwhile. |

## What changed

**The replay asks.** It sends an ordinary fetch for one byte, four times a second, and heeds only offers and chunks. The mates' rule for when a checkpoint beats the log is unchanged. At first the replay went on until the checkpoint was being decoded, so that a slow line would lose nothing. But with 0.15 of a core it then spent 0.55 s of processor time on work that it threw away, and 15 MB took 5 s to come. It now stands still for the first 5 s of a transfer.

**It jumps first, and saves afterwards.** Our first plan was a second way to read the log, which only noted what the member had signed. But after a jump the ordinary replay is just that, since it passes over obsolete blocks. It also runs whatever the log has beyond the checkpoint. The save must wait for the log's end: it decides which segments may go, and whether the disk looks old. Until then the member signs no block and serves no fetch.

**The fresh checkpoint is not paced.** Pauses took 0.6 s for 31 MB, and up to 3 s more in a busy member. The old one is held back meanwhile, or the member fetches both, as it did on 40 machines. Each seat may hurry one a minute. With one allowance for all, only the first member of a rolling restart got one.

**Fetching overlaps the ledger.** We had taken the cause to be the round trip between answers. But blocks already entered the DAG ahead of the ledger, and the next fetch did go out. It named the last *certified* height, so the mate read its log from there again, and sent little but certificates that the member held. A fetch now counts those, and goes out as the last answer arrives.
A mate also charged as repeats the blocks that its log has out of order of round. It now compares each author's blocks only.

**The replay uses both threads,** as a member at work does. The loop's share fell from all of the work to about a fifth.

**The third member's word comes first.** A member waited 3 s for a mate that had connected and then been cut off.

| Option | Verdict |
|---|---|
| Count a mate as gone after 1 s of silence | Built first. `an_unsent_block_waits_for_the_third_member_who_has_its_twin` then had an honest member sign twice: the third was only paused. |
| Go by the link's end | A cut ends no link for 2 s. Not run. |
| Have each mate say what it knows at the first fetch (chosen) | The wait was never for the third's blocks, but for the highest of this member's that it has heard. Any answer of this run covers all earlier runs. It is used only once two others have given all that they have. |

That word must now cover the blocks in its sender's DAG, which the complete answer used to show. It travels as an answer of certificates, which format 7 ignores.

## Figures

The same run as above, on cores that were as busy:

| Seconds from its start | |
|---|---|
| 1.1 | It has loaded, and asks. |
| 3.5 | The mates have saved a fresh checkpoint. |
| 5.3 | It has fetched and decoded that, and read the rest of its log. |
| 7.6 | It works, after 3.6 s of processor time. |
| 15.1 | It has filled its history, and is ready. |

`group7-cut-after-a-restart-stops-the-hub` gives each of the hub's members 5% more processor time than it used before, which was 0.15 of a core. It ran 60 peers on four cores that other work shared. Both builds failed it, in these runs from before the replay stood still:

| | The member worked after | No read was answered for |
|---|---|---|
| Before | 33 s | 23 s |
| After, twice | 17 s; 21 s | 14 s; 22 s |

In the last run the hub certified again 1 s after the healing. The member's 21 s were 4 of loading, 7 for the checkpoint and 10 for 15 s of log, all at its quota. **With no more processor time than it needs to keep up, a member catches up at only twice the group's pace,** since the ledger is about half of all its work. The rest of the silence was not the member's: reads also went unanswered for 7 s before the restart, while the group made three commits a second.

### A spare that is killed after another member's pause

On 40 machines a hub member was paused for 30 s, and its spare was killed 10 s after it woke. For 5 s, up to 63% of all takers failed as `group_unreachable`. We ran that with two groups at 14,000 actions a second:

| | Checkpoints fetched | Level again after | Takers that failed as `group_unreachable` |
|---|---|---|---|
| Before, killed after 10 s | 2 | 6 s | None |
| After, killed after 10 s | 1 | 4 s | None |
| Before, killed after 2 s | 2 | 4 s | 187, in the 2 s for which the group stood |

So killing the spare costs nothing once the member is back, and before that it stops the group, with just that symptom. A member of the hub needed up to 17 s on those machines, and the failures lasted exactly as long as the spare was dead. **That is the likely cause, and it is not proved:** nobody kept that member's status, and we did not kill five members of other groups as well.

### A slow host

The scene `slow-host` passed with both builds at 17,000 actions a second. At 20,400 and 23,800 these cores were too busy for it to judge. At 20,400, in the slow phase 18.6% of takers failed before, and 0.5% after. So we never saw it fail before and pass after.

## What it cost, and what was narrowed

- A restart with a long log now leaves a gap in history, so `ready` comes some seconds after `working`. Repair rests whenever its answers queue, which in a busy group is often. That is why it took 50 s on 40 machines, and it was left so.
- At first a resting spare asked ahead too. In the simulator's surge at format 6's speed that filled more takers: 505 for 468 at the best rate, and a mean of 375 for 349 over six rates near three times that. But the test of fills compares the worst of three with the best, and had 69.5% where it asks for 70. [Entry 1294](1294-a-resting-spares-turns.md) has a reason for such a spare not to fetch in mid-backlog, so it now asks ahead only once it has sent its clients away. The gain may be real, and was given up.
- Certificates that come while the ledger is busy were at first kept by every member. That moved one drill's p99 from 558 to 581 ms, with a limit of 560, and its median from 230 to 219. They are now kept only while catching up, which is where they are needed. Both tests lie within their own noise of their limits.
