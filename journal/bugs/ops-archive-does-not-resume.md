# ops-archive-does-not-resume: a failed move was not tried again

**Who found it.** An independent test of the operator's tools.

**How it showed.** After a full archive had room again, nothing moved for 45 s, and `status` showed no problem.

**Cause.** The flag that says there is work was cleared before the move that failed.

**Fix.** A failure sets it again. The next try comes after 5 s, or ten times as long as the last took.

**Cost.** None.

**Test.** `a_move_to_the_archive_that_failed_is_tried_again`.
