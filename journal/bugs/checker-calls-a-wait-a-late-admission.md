# The checker took an action that waited for one admitted late

**Found by** the outside checker, with seed 77102.

**How it showed.** "Once, as signed" broke for a replacement that was escrowed in commit 370 of its group, 39 ms after its admit-by time.

**Cause.** The check was wrong. It held the run to that time, but an action may wait once it is admitted (S1, S3, J7). This one's market has a delay of 20 ms, so it was admitted in an earlier commit,
and commit 369 was 24 ms before its admit-by time. The record agrees: it ran between the admission of its owner's next request and that request's transfer, where only a waiting action runs.

**Fix.** The checker already fetches each group's commits, and now records the admissions in them. An action must have been admitted by its admit-by time, and before it ran.

**Left.** With no admission in the record, the run's own time counts, as before. That holds for older records, such as this seed's, and with `--beside-replay`, which fetches no commits.

**Test.** `an_action_may_run_after_its_admit_by_time_only_if_it_was_admitted_by_then` in `crates/checker/tests/outside/answers.rs`.
