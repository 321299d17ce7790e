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

**All three runs were made again at 77489be**, after one more fix, with the same faults and kinds of outage,
and 630,688 actions. The two new checks passed, but **"one rival wins" failed once**: the same leap fell inside a contest and aborted all three sweeps.
The manual counts a stepped clock as wrong for 30 s more, but only for time limits. No outage was widened, no check changed and no run repeated. [23](23-group-time.md) has the fix for the leap, and [73](73-the-last-check.md) the runs after it.

## Steps of the clocks

`run` can now step all the clocks of a group, or of every group. This and the next section are by a model that had not written
the checker, and that read only the requirements, the manual and the checker.

| Choice | Instead of | Why |
|---|---|---|
| Kinds that come only when named, with no member's fault | A place in the deck | Each seed keeps its faults. Members' faults leave no calm, and a restart or one clock's jump would undo the step. |
| Reject any refusal as `GroupUnreachable` in a calm time | More contests | It judges every claim, where a contest needs all its claims hit. F3 and F6 need 2 s of silence for that refusal. |
| 12 traders who take without a pause | The usual load | I expected the new check to be enough. But a leap hits only the fills under way, and three runs without them had 1, 1 and 0 breaches. |
| A step for good of 8 s | One of minutes | The clients sign by their own clock, with 15 s to spare. 8 s is past every deadline of a fill. |

Breaches of "groups are in reach", in runs of 80 s with 20 peers and one step:

| Kind | Peers of ce6e36a | Peers of fb448fd, which make a step up at double speed |
|---|---|---|
| `all-clocks-back` | 61, 6 and 8, with seeds 1 to 3 | None, seed 1 |
| `group-clocks-back` | 4 and 6, seeds 1 and 2 | None, seed 2 |
| `all-clocks-ahead-for-good` | 34, seed 2 | None, seed 2 |
| `all-clocks-ahead` | None, seed 1 | None, seed 1 |

So all six runs with a leap failed, and two of them also broke "one rival wins". [23](23-group-time.md) has the fix.

**A cross of 20 s that took 22 ms.** An ask was escrowed just before a leap and filled just after it, and "crossed books clear" took
group time for real time. It now yields to the clients' clock as the check of locks does, with a record doctored each way.

## A second reading

The nonce rule of 84cff7f is sound, and now has its doctored record. ce6e36a changes no seed's draws. But these were weaker than the manual:

| Gap | Now |
|---|---|
| A ring counted only if every wait in it was refused. The first timeout often lets another sweep be served. | In a calm time, a served wait of half the queue's limit counts if its holder timed out. C5-nobody-dies shows 17 rings in 37 contests, and the same record 15 before. Under faults, late news of a failure could look the same. |
| A lock that was short by group time passed, though that time may run at half speed. | The readings within a lock, doubt or cross give its least length on the clients' clock. |
| The funds that a sweep locks outside its home were timed only if it filled. | Each attempt's lock is timed to its release. |
| A group that answered reads and ran no action passed until the last cancel-all. | 20 new actions over 10 s with no answer to any are a breach. |
| A panel's certificate passed without the Open, Funded and Granted. | All five conditions are checked, also against the vectors. |
| Nothing checked expiry, cancel-all, the queue's 1 s or a sweep's 3 s of retries. | Each has a check. |

My first check of the retries demanded the whole 3 s, and rejected three sweeps given up after 2,872 to 2,975 ms. The home does not begin a
pause that would end too late. C5 now gives the pause, which is 250 ms at most, and the check allows that. Only faults bring such a refusal
about: 8 in 1,500 s. The upper end of the retries is held only by the 10 s limit.

The 2.5 s that a watch may fall behind is not checked. It is the client library's doing, and no HTTP call shows it.

Seed 7301 ran for 1,500 s with every fault and `--one-liar` on the peers of ce6e36a: 247,601 actions, ten times the usual. It passes every check; only
the fuller certificate was not tried, since the record lacks its fields. That one passed seeds 7302 and 7303 at 124a6a4, with 17 `Decided` records in their answers. With
one index of the readings in place of a scan for each switch, checking the long record takes 9 s, and took 15 s. No check takes over 0.7 s,
or over 17 times as long as on a record of a tenth the size.

## The two changed checks, read again

This is by a second reader, a model, that wrote neither change and read only the requirements, the manual and the checker.

- **Crossed books.** The earlier form was wrong: the 10 s are real time, and G5 lets group time leap. The new one is as strict as the promise.
  A doctored cross over a leap passes if fresh readings bound it to 10,000 ms, and fails at 10,001 ms or with no fresh reading. But those bounds
  assume that group time never falls, which nothing checked. "Time is not ahead" now does.
- **Retries.** The first form was wrong: C5 promises retries for 3 s, not that the refusal waits out a pause after which none may begin.
  But 250 ms was 10 too many. The 25th attempt cannot begin before 3 s, so the earliest refusal is at 2,760 ms. The check now works that out from
  the pauses, and also rejects a `Contended` with no receipt, which it had skipped. Histories do not show attempts, so a home that gave up at
  2,760 ms after only a few would still pass.
- **The rest of ce6e36a..e7ddeb7** drops no check, scene, fault or doctored record. One allowance was too wide: a group could follow a step for good
  at once, where G5 has it wait 30 s. That now fails.

The tighter checks pass four runs of 20 peers: `all-clocks-ahead-for-good` and `all-clocks-back` for 80 s, and every fault with `--one-liar`
for 240 s (seed 7304) and 330 s (seed 7301). Only the last had a fok or sweep refused as `Contended`, and only one.
