# Checking priority, rival sweeps and restarts

## The problem

[The checker](71-checking-refusals-and-rare-races.md) could not see price-time priority, and missed planted bugs in wait-die
and in checkpoints. As before, the work was done from the manual alone, and patches were applied without being read.

## Choices

| Choice | Instead of | Why |
|---|---|---|
| Judge priority from each offer's claims | Predicting the fills of a known ladder | An aborted claim holds size for seconds, so a prediction fails under faults. The claims give a lower bound on free size, in the busy markets too. |
| Ladders in a market of their own as well | The busy markets alone | An offer in a market's home may be reserved for its own match, which no history shows. Only a book that never crosses tests that half. |
| Look for a ring of waits in the claims | Only demanding a winner | With C5-nobody-dies all 50 contests still had a winner, after a timeout and a retry. A ring needs no clock and no calm. |
| Demand a winner only in calm times | Always | With faults, 82 to 90% of the contests in a 150 s run have one. A fill that meets a cut-off group must abort. |
| `--checkpoint-kib`, off by default | Small checkpoints in every run | The default runs stay as hard as they were, with the peers' own settings. |
| New scenes on their own random stream | A share of the old scenes | A seed keeps its faults and its other scenes. A run has about 30% more actions. |

The checker also gained key revocation, the dead man's switch, self-trades, post-only takers and group time. No planted
bug tests those, so each has only its doctored record.

## Planted bugs

One run each, seed 1, on c0a91ad.

| Planted bug | Run | Caught by |
|---|---|---|
| C2-worse-offer-first | 10 s, calm | best offer first: 41 |
| C5-nobody-dies | 15 s, calm | no deadlock: 13 of 34 contests among rival sweeps |
| K3-checkpoint-forgets-answers | 20 s, `--group-fault all-killed --checkpoint-kib 64` | answers outlive restarts: 28 of 31 repeats. Peers also halted, as their ledgers differed. |

These were missed, in 60 s with every fault and `--checkpoint-kib 256`; P2 had 55 s of fades. The reasons are guesses.

| Planted bug | Likely reason |
|---|---|
| R2-skip-a-lost-message | Appeals mend a lost step. All its 343 aborts and refusals for want of a group lay within 10 s of a group's fault, as a sound network's do. |
| K1-sign-without-asking, K2-trust-any-disk | A member that signs a round twice is the group's one fault, and a client sees nothing. |
| G2-skip-without-anchor, P2-break-a-promise | Each needs an exact order of blocks or ballots. |
| F4-accept-any-terms | It needs an over-faulted group. |
| R4-trust-a-members-block | It needs a lie that the peers' fault switches may not tell. |
| G3-send-before-sync | It needs a power cut. |

F5-concede-after-proposing, F7 and G2-commit-on-two-votes were not tried again. So each of the 25 has now had a run, and 14
are caught from outside. The other 11 are left to the simulator.

## What it found

**Two mended clocks threw a group 140 s ahead.** In seed 7203 at c0a91ad, with `--one-liar`, one member's clock was 447 s back
for 3 s. 16 s after it mended, another's went 292 s back, and the whole group was killed and restarted. The group then answered
reads, and called every new request forgotten for minutes. No check named the cause, so "time is not ahead" was added.

My first two guesses, one wrong clock across a restart and a recent liar beside it, moved no group in nine tries on eight groups.
The two clocks in turn, with no liar, moved four groups of eight by 133 s, twice. 03f9cf2, which stops a member reading behind
group time, was made meanwhile. With it the same steps moved none.

## Runs

20 peers with every kind of fault, for 150 s, on nine shared cores. Odd seeds had `--one-liar`.

| Seeds | Peers' commit | Checkpoints | Result |
|---|---|---|---|
| 7200, with the old checker; 7204 | c0a91ad | Default | Pass |
| 7201, 7202 | c0a91ad | 256 KiB | Pass |
| 7203 | c0a91ad | Default | **The leap** |
| 7203 | 046cc91 | Default | Pass, which proves little, since timing differs between runs |
| 7205, 7207, 7209 | 046cc91 | 128 KiB | Pass |
| 7210, 7212 | 046cc91 | 256 KiB | Pass |
| 7214, 7216, 7218, 7221 | 7ccc780 | Default | Pass |
| 7215, 7217; 7222 | 7ccc780 | 256 KiB; 64 KiB | Pass |
| 7219 | 7ccc780 | 256 KiB | **Failed** "the network recovers", by my mistake |
| 7220, calm for 90 s at `--rate 100` | 7ccc780 | Default | Pass; all 300 contests had a winner |
| 7224 to 7227 | ac347d4 | 256 KiB | Pass |
| 7228, 7232 | ac347d4 | Default | Pass |
| 7233, 7236; 7234 | fc1e320 | 256 KiB; default | Pass |

In 7219 a paused peer died of SIGHUP, in the second that the shell which had started the run ended. A stopped `sleep` dies in the
same way, and a running one does not. Every other check passed, and the seed was not run again.

At 046cc91 it also passed on four `host`s of one machine, with one and then all of them killed, and beside a replay of 32 peers at
600 actions a second with a pause. No new check has raised a false alarm.

## The final code

The first full check was at fc1e320, with 733,768 actions: three networks on 4 machines each, 240 peers at peak load with three
faults, and 13 seeds on one machine. The last two passed. **The first failed two checks**, and both were false alarms.

**A ring that was none.** 2 s after a power cut of all machines, two of three rival sweeps each queued behind the other, once in
3,933 contests. A third group had refused one of them 28 ms before the second wait began. The peers let any claim queue behind a
sweep that they know has failed, since it waits for nothing. C5 did not say so, and the check had followed C5.

**Locks of 27.5 s that took under 1.2 s.** All four clocks of each group went 180 s back for 25 s. Members ignore the mending
for 30 s, as they do any forward step, and then group time leapt under 20 locks. The check had taken group time for real time.
The leap is real, and 7 calls around it were refused as `GroupUnreachable`.

| Choice | Instead of | Why |
|---|---|---|
| Drop a wait whose holder has a refusal with an earlier date | Counting only waits that last the queue's full second | A short ring is caught too. The dates come from two groups' clocks, so skew could still hide a short ring or show a false one. |
| Bound a long lock by the reads before and after it, on the clients' clock | 30 s more outage, with which the old check also passed | The bound is never less than the real time, so a stuck lock in those 30 s is still caught. |

The same records then passed, with the same outages. Each change has a record doctored both ways. On one new record each, the old
and new checks agree: C5-nobody-dies breaks "no deadlock" 11 times in 37, and F4-no-deadline breaks "pending at most 10 s" 7 times.

A second reader, a model that had not written the change, agreed that both old checks were wrong but found the new ones weaker. A
ring of a full second passed if one group's time lagged, or if the holder ignored its refusal. And a broker could add an old
reading to an answer. Now a holder that queued until the timeout excuses nothing, and only the reading with the call's nonce counts.
Both rings have a doctored record. The six records from many machines pass this form too. It only excuses less, so the planted bugs
were not run again. The run with power cuts was not repeated.

**All three runs were made again at 77489be**, after one more fix, with the same faults and kinds of outage; [the results](../docs/promises.md#results)
are theirs. The two new checks passed, but **"one rival wins" failed once**: the same leap fell inside a contest and aborted all three sweeps.
The manual counts a stepped clock as wrong for 30 s more, but only for time limits. No outage was widened, no check changed and no run repeated; the leap is still to be fixed.
