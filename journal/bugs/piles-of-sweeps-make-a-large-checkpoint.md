# Piles of sweeps make too large a checkpoint

**Open.** Each sweep's signed request is saved four times. [Entry 980](../980-what-the-one-book-still-lacks.md#open-bugs) has the figures.

**Test.** `known_issue_two_piles_of_sweeps_make_too_large_a_snapshot` in `market` is expected to fail.
