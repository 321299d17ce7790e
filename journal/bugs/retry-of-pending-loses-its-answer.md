# A late repeat of a retry is told that its first try may still run

**It is open, and no fix was tried.** It was found too late to test one.

**Found by** an independent check of clients' records (`retry-of-pending-loses-its-answer`).

**How it shows.** A retry under a client id is admitted while its first try is pending, and gets that one's answer. The same signed retry is posted again after the group has forgotten the first try, 45 s later in the script.
Every broker then says `timeout`, "may still run", for as long as the retry is remembered. Nothing runs twice.

**Cause.** The retry's `Duplicate` record holds the fate `Pending`, and no place of an answer. `Client::await_first` turns every fate but `Answered` into `Unresolved`, also `Forgotten`.

**A way to fix it.** Search the owner's history for the first try, as a late repeat of the first try itself does. Giving the bare `Duplicate` would show a fate that is out of date.

**Test.** `client` `known_issue_a_retry_whose_first_try_is_forgotten_is_told_that_it_may_still_run`, which is expected to fail.
