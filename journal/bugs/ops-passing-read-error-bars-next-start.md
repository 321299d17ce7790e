# ops-passing-read-error-bars-next-start: a member refused its own log

**Who found it.** An independent test of the operator's tools.

**How it showed.** The last page of a log gave EIO during one start. The member recovered, and at every later start exited with "belong to different logs".

**Cause.** The page was taken for zeros, so new batches took the numbers of the unread ones. The file stayed in the log, and clashed once it read again.

**Fix.** That of `ops-passing-read-errors-delete-the-ledger`: the start tries again, and a file that stays unreadable leaves the log, whose copy has true zeros there.

**Cost.** As there.

**Test.** `a_read_error_that_passes_costs_nothing` and `a_peer_goes_on_in_doubt_without_one_unreadable_file_and_the_originals_can_be_put_back`.
