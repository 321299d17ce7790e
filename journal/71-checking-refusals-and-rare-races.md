# Checking early refusals, shelters and rare races

## The problem

The manual had gained two promises that [the checker](70-a-check-from-outside.md) could not see: its clients never
allowed an early refusal, and their sweeps seldom failed for long. It had also missed a planted bug. As before, the work
was done from the manual alone, and patches were applied without being read.

## Choices

| Choice | Instead of | Why |
|---|---|---|
| Hold every `Gone` entry that any call saw against the offer's trades | Only looking for a filled take that was refused | A wrong bound shows in the first entry. The refusal needs a repeat at the right broker as well. |
| A market kept for sieges, with one offer of one lot | Sieges among the other trading | An ioc cannot name its offer, and an empty result proves nothing in a busy book. |
| A lower bound on the market's debt, from the offer's claims | Assuming that a siege shelters the market | No record says that a market is sheltered. The bound held in 4 of 4 sieges in a calm run, and in 7 over 170 s of faults. |
| A fault shaped for the race: a group goes deaf, then silent | More seeds of the old faults | A clean cut catches only the fills in flight. A deaf group leaves every fill of 1.5 s with one side Ready and the other about to give up. |

## Planted bugs

One run each, seed 1: 5 to 25 s calm, or 40 to 55 s with faults. *Fades* is `--group-fault group-faded`.

| Planted bug | Run | Caught by |
|---|---|---|
| F5-abort-on-one-give-up | Fades | all legs or none: 10 breaches with the first form of the fade, 2 with the present one |
| P2-ignore-accepted-value | Fades | all legs or none: 9. Missed until the faded group reached the panel before its partner. |
| P3-one-group-decides | Fades, first form | all legs or none: 4 |
| F4-no-deadline | Faults | pending at most 10 s: 11 |
| C3-jump-the-queue | Calm | claims in order: 6 |
| O1-trading-key-transfers | Calm | once, as signed: 9 |
| O2-fee-rounds-up | Calm | limits kept: 8 |
| M3-never-match | Calm | crossed books clear: 2. Missed until that check was added. |
| C2-worse-offer-first | Calm | markets are sheltered: 3, by luck. The iocs got nothing; priority itself is not checked. |

These were missed. The reasons are guesses from the names and the protocol pages. K3 and C5 are [now caught](72-priority-rivals-and-restarts.md).

| Planted bug | Likely reason |
|---|---|
| F5-concede-after-proposing | It needs a GiveUp within the few milliseconds between a proposal and its acceptance. |
| F7-settle-on-first-outcome | It needs an over-faulted group, which the harness never makes. |
| G2-commit-on-two-votes | It needs an exact order of blocks among four members. |
| K3-checkpoint-forgets-answers | It needs a checkpoint, a restart from it and a repeat within 20 s. A light, short run may write no checkpoint. |
| R2-skip-a-lost-message | Not understood. Deadlines and appeals may mend a skipped step, so that a client sees only an abort. |
| C5-nobody-dies | A deadlock ends with the queue's 1 s limit, and the checker does not demand that one of two rival sweeps fills. |

G2-skip-without-anchor, G3, K1, K2, P2-break-a-promise, R4 and F4-accept-any-terms were not tried. G3 needs a power
cut, since a killed process keeps its unsynced writes.

## What it found

**Two liars in turn threw a group's clock 28 years ahead, and that is open.** In seed 7110 at 0f35915, one member
stopped equivocating and another began 1.3 s later. 0.6 s after that the group's certified time had jumped by
899,561,389 s, and it stayed there. The group answered reads, and called new requests forgotten. The run was stopped
after two more minutes, and not repeated. The manual counts both members as liars, so no stated promise is broken. My guess
is that one commit took its time from blocks of both.

**A false alarm.** The first runs with early refusals failed "pending at most 10 s", 3 and 89 times,
and the check was wrong. A copy of a claim that is refused early may still be escrowed. In the three cases traced, it
was released 11 to 50 ms later, but nobody waited for its `Refused`, and histories leave that record out. The check now times
such a lock to its `Released`, with the same limit. The same two records then passed.

`host` also printed process ids for peers that had exited at once. It now fails.

## Runs

20 peers with every kind of fault, for 170 s (7110 and 7111: 150 s), on two or three cores. Odd seeds had `--one-liar`.

| Seeds | Peers' commit | Result |
|---|---|---|
| 7100, 7101 | 5e7c1ec | Pass; 7101 after the false alarm was mended. 7100 had the old checker. |
| 7102 to 7104 | 592a27a | Pass |
| 7105, 7106 | 6d8aaff | Pass |
| 7110 | 0f35915 | **The clock jump** |
| 7111 | 0f35915 | Pass |

The waits of 10.7 and 10.9 s did not come again, and stay untraced. Beside replays of 40 peers at 600 to 1,000 actions a
second, the checker passed with lost disks (after the same mending), a killed machine and pauses.
