# The last seeds

The release's bar was that 20,000 fresh seeds pass with no new excuse, and that every planted bug is found. **The first half was missed.** No check was changed.

## Fresh seeds

At `655150b0`, seeds 7100000 to 7119999 ran with the default kinds of fault, each in its own process. **19,997 passed and 3 failed.** None of the failures is a loss or a false answer, but a seed stops at its first failed check. All three fail in the same way at `f0969d72`. This range was not run on later code.

| Seed | Failure | Cause |
|---|---|---|
| 7100710, 7115533 | An order for a sound group is not sent | [The client believes brokers that cannot reach it](bugs/sim-sound-group-looks-crowded.md) |
| 7111086 | A sweep waits 11,728 ms | [Its last attempt leaves no time for an appeal](bugs/sim-forging-group-delays-a-sweep.md) |

The first guess for 7100710 was that orders which wait for a dead partner fill the brokers' windows. A trace of the windows showed that only brokers with a fault on their own path stayed full.

Excusing a refusal whenever some broker is cut off would have passed two seeds, and hidden a real weakness. So all three are kept as expected failures.

## Planted bugs

At `fdc124ca`, `crates/sim/planted/run` found **all 48**. Each finding seed passes without its patch, with the same `--only`, in a dev build of `f0969d72`. The rarest took until seed 1,882, where [an earlier run's](441-runs-of-the-checks.md#the-simulator) took 522.

| Patch | Seed |
|---|---|
| C2-worse-offer-first | 0 |
| C3-jump-the-queue | 74 |
| C5-nobody-dies | 40 |
| C9-presume-a-late-winner | 289 |
| F4-accept-any-terms | 109 |
| F4-no-deadline | 8 |
| F5-abort-on-one-give-up | 21 |
| F5-concede-after-proposing | 131 |
| F7-settle-on-first-outcome | 534 |
| G2-commit-on-two-votes | 95 |
| G2-skip-without-anchor | 50 |
| G3-send-before-sync | 61 |
| G5-read-behind-the-group | 339 |
| K1-sign-without-asking | 3 |
| K2-send-an-unacknowledged-block | 0 |
| K2-trust-any-disk | 3 |
| K3-checkpoint-forgets-answers | 5 |
| K5-ready-before-repair | 0 |
| K5-take-any-records | 6 |
| M3-never-match | 3 |
| O1-run-a-repeat | 1 |
| O1-trading-key-transfers | 14 |
| O10-hide-own-offers | 0 |
| O10-refuse-after-an-effect | 1882 |
| O2-fee-rounds-up | 0 |
| O3-replace-ignores-held-size | 5 |
| O5-forget-an-early-cancel | 0 |
| O5-grant-past-a-revocation | 28 |
| O5-revoke-out-of-order | 422 |
| O8-admit-a-held-order | 1 |
| O8-answer-before-takers-end | 28 |
| O8-bar-own-later-orders | 10 |
| O8-close-own-later-quotes | 109 |
| O8-list-no-fills | 28 |
| O8-list-no-open-fill | 28 |
| O8-spare-another-client | 12 |
| O9-forget-an-ended-id | 46 |
| P1-never-appeal | 7 |
| P2-accept-any-mark | 50 |
| P3-one-group-decides | 21 |
| R2-skip-a-lost-message | 3 |
| R4-trust-a-members-block | 99 |
| S1-refuse-without-waiting | 95 |
| S2-read-a-stale-book | 28 |
| T1-follow-a-longer-rival | 0 |
| T2-believe-retired-keys | 1 |
| T2-hear-retired-keys | 0 |
| T3-ask-no-other-group | 0 |

## A second reading of `5c197128`

That commit has the auditor hold a client id for a day until its group has had a million. The question was whether it can fail an honest history. It was read against the ledger, and nothing was run.

- Commits of earlier rules are judged as before, since they already heeded the whole day. Format 4's dated orders still hold their ids for a minute only.
- Its 45 s for a fresh date is the ledger's own bound, 60 s less 15.
- A replay starts at a group's first commit, and its count never falls. So it has counted a million by the time the ledger holds a million, if history shows them all.
- **It can in one contrived case.** The ledger keeps for a day the id of a cancel that is dated over 15 s ahead, and history drops most requests of owners with no funds (K9). Those include such cancels (`pass_if_idle`), so about a million of them in a day could crowd a group unseen. A cancel or transfer that then took an order's id after a minute would be wrongly reported.
