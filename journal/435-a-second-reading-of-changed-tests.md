# A second reading of changed tests

## Problem

Several fault tests were made looser after the release `e491091`, or were changed by the author of the code that failed them. Each was read again by someone else, and run in its old form where it still had one.
None hid a wrong answer. Three had lost their power to find one: the auditor's check of client ids, the judge of priority, and the model checks.

## Verdicts

*Planted* names a bug that was put in, and that the test then found.

| Test | What had changed | Verdict, and what it is now |
|---|---|---|
| The drill of a group with no quorum | It excused an unsigned `group_unreachable`. | **The simulator was wrong.** It counted every unsent order as an overload. The 1,118 such orders were told the truth, and a fill with a group that is cut off may be refused. The old assertion is back. Each refusal must also touch that group, fall in the outage and take under 2 s, and all other takers must fill. Planted: a broker calls a cut an overload. |
| Stale claims beside takers | Takers came at uneven gaps. | **The old baseline was wrong.** At even gaps it is 21 to 31 ms, by the first taker's phase. At uneven gaps it is 29 ms in all eight phases tried. The floods now run at both gaps against that, so the limit is 36 ms. The release allowed 57. |
| A surge refuses nobody | At 600 a second, not 1,000 | **The old test was wrong**; see below. At 700, nobody may be refused and every action must be done. Planted: a wait for room of 100 ms. |
| `priority.rs`: nobody waits for an arriving order | An ioc was added, which makes that order small. | Right under M7, which waits for a large one. The old scene is back, on both sides of the limit of 0.1%. Planted: every gtc is large; none is; every price is far. |
| `closing.rs`: a gtc that ends during a fill | Its ioc had another price, so the gtc rested. | Restored, and the new scene has a test of its own. Planted: an ended gtc rests; its answer says that it does. |
| `passing.rs`, the judge of priority | It excused every offer that had no answer yet. | **Too loose.** The random runs passed with no wait for large gtcs, and with none for a match's offers. It now judges an unanswered offer wherever there can be no ring, cross or kept place, and also judges the 2,000 races of `instant.rs`. It finds both bugs, and nothing in 20,000 races and 300 random runs. Only scripted tests found a missing wait for replacements. |
| The auditor, on client ids | Any dated order could have an id again after a minute. | **Too loose.** A dated retry that ran twice passed. That is now allowed only to an order dated within 45 s, in a group that has had a million ids. Both new tests fail under the old check. |
| Python: the panel's draw | Dropped | Right, since Python no longer draws one. The Rust test of vectors pins the same draw. |
| Python: each check alone stops a false answer | It only counts causes. | Right, since the checks are now Rust's, and every old false answer is still tried through the binding. `plant-omissions.sh` left out 51 checks, and tests found each. The random tests alone found 44, so that script misses its own bar of nine in ten. |
| `replay_views` | A claim needs 30 ms, not 60. | Right under R5: sound runs give it as little as 46 ms. The order's stages must now take their three hops, or 90 ms. |
| Model checks of a fill | Fewer lies, and some checks gone | Restored as far as they end; see below. |

### The surge

Each run sends its takers in the surge's last 4 s. The release refused nobody at 1,000 because it let fills abort, which the test did not count.

| Actions a second | Takers | Filled in the release | Filled now |
|---|---|---|---|
| 700 | 561 | 561 | 561 |
| 800 | 640 | 640 | 640, and some quotes are refused |
| 900 | 720 | 341 | 720 |
| 1,000 | 800 | 302 | 681 |

### The model checks

All of these ran by default in the release, but for the last two. Times are in the `dev` profile, on a shared machine.

| At the release's count of lies | Million states | Seconds | Now |
|---|---|---|---|
| A lying home, 6 lies | 1.9 | 67 | Default |
| A chain whose middle appeals; with retired signers | 2.1 each | 43 each | Default |
| Three judges, to mark 4 | 11 | 217 | Large |
| A lying maker, 6 lies | 20 | 881 | Large. The default has 4. |
| Three judges with retired signers | | Stopped at 240 | Only with the two groups parted |
| A lying panel group, 4 lies | | Out of memory at 14 GB | Parted with 5 lies, or large with 3 |
| Three groups, a lying maker, 2 lies | 13 | 220 | Large |
| Three groups, a lying home, 4 lies | | Stopped at 240 | Large, with 3 |

## Other changes in the same span

| Test | Change | Verdict |
|---|---|---|
| Three members crash with unsent blocks | No jitter, and all at once | The old form fails, since two of its inputs now come after the votes. It is back as a second test, in which the first input and three new ones must be ordered within the same 1.2 s. |
| A spread group certifies a plain request | Within 165 ms, not 125 | The old limit fails. A carried request takes one hop more, and a whole fill takes fewer ([350](350-signing-with-the-vote-again.md)). Left. |
| Messages for an input | 36, not 24 | A cost, and no fault test. Left. |
| The count of costs | Seed 4, not 0, and more frames | Seed 0 makes peers route as between sites ([280](280-no-waits-on-a-fills-path.md)). There a quiet network now sends 19% more bytes than the test's figure, and no test holds that. |
| The checker's dead man's switch | It may be late by its market's delay, and by more in a troubled time. | Follows J7. Read only. |
| A taker after a stop; a queue after a cancel; long claims; a taker beside a cancel | New outcomes | Each follows a rule that changed ([235](235-a-stop-lists-its-fills.md), [240](240-one-line-for-each-market.md), [245](245-hold-the-end-not-the-action.md)). Read only. |
| A newcomer below a hole in history | It is ready without history that nothing proves. | Follows [252](252-the-chronicle.md), and it still takes none. Read only. |
| Sweeps across handovers | A group with an open sweep has one handover, not two. | Follows P7. Read only. |
| A partner that keeps outbidding | The fill may also commit. | The liar now has valid marks to commit. The limit is the same, with more lies. Read only. |

## Steadiness

| Test | Finding |
|---|---|
| `replay_contests` | Three of four tests failed together on four cores. Each network needs about two, and the starved ones shed load. They now take turns, with the same traces and counts. |
| The checker's forged expiry | It failed in one run of three. The sound record had only three offers with an expiry, and by reading all can end before it. Every run now also leaves an offer to expire each 0.6 s. |
| The surges, and a faulty member in every group | They run in simulated time, and repeated to the last figure. Only a change of code can fail them. The censor's p99 is 226 ms, against a limit of 260. |
