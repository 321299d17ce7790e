# A late group orders each copy once

## The problem

[A full hub stalled for a minute](bugs/full-hub-stalls-for-a-minute.md) after its load had ended. We sorted every byte that one member received in that drill, which is what the simulator charges it for. It can take 340 kB a second. These are the blocks that it was sent, in kB a second, with `trials/trace-a-member.patch`:

| When | Words | New certificates | Copies by another route | Said again by the ledger | Copies of requests |
|---|---|---|---|---|---|
| Before the pause | 35 | 1 | 0 | 0 | 4 |
| In it | 8 | 31 | 26 | 5 | 7 |
| 34 to 41 s after it, with no load | 71 | 35 | 100 | 146 | 0 |

[1840](1840-every-timeout-and-what-it-starts.md) had guessed both loops. What it missed is that the receiver multiplies them. A copy costs little to receive. Once it is in a block it is sent to every mate, logged and checked, and it makes the round longer.

## The options

Each figure is how long after the load the last answer came, in s, for four draws of the links' delays. With no fault it is 2.0.

| Option | The pause | Outcome |
|---|---|---|
| None | Over 54 in the drill's own draw | |
| Drop a certificate whose like has been ordered, and hold it while that is in an undecided block | 6.2 to 11.3 | Not enough: copies come at one moment, and go into three blocks of one round. |
| **And a later route lets earlier ones go first** | 3.3 to 5.8 | Kept, for busy groups. |
| The same in every group | As above | An appeal past censors took over 1.5 s longer, and failed its test. |
| And the ledger's probes are small, and rare if one message is large | 3.3 to 6.0 | No gain here once copies are dropped. |
| And only the first open route's word brings the records | 3.5 to 7.1 | No gain, and the test of uneven distances failed. |
| Drop by sequence number, so that the ledger's repeats go too | | Not built. A ledger may turn an ordered message away, and a repeat also asks for an acknowledgement. |

**The first form did nothing on forty machines.** It decided as a certificate came, and then queued it. There the queues were seconds deep, and all three copies were queued long before one reached a block. The simulator's never held more than a block. So a certificate now stays out of the queue until the next block has room. Three members with one backlog would still order it in step, so later routes get an eighth of a block's room while a mate's blocks are full. They cannot get none, since that mate may be feigning.

One block for each earlier route left 29 to 35% of copies, as members make their blocks at different moments. Two left none.

## Copies of requests

After a stall of 5 s, the hub ordered more copies of requests and seals than originals.

| Option | Copies, kB | The last taker turned away, s after |
|---|---|---|
| None, with blocks of 128 KiB; of 48 | 660; 522 | 3.7; 3.1 |
| A member drops a queued request that has just been ordered, at 48 KiB | 454 | 2.4 |
| And one that is in an undecided block | 384 | 2.0 |
| **Brokers [send nothing again to a group that is away as a whole](bugs/stalled-group-is-sent-everything-again.md),** at 128 and 48 | 190; 211 | 1.4; 2.0 |

Each is one run. Dropping at the member gains little, and is unsafe as it was tried. A ledger may discard the requests of a member that orders too many, so a liar could have the honest copy dropped.
