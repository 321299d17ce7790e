# A late repeat of a retry is told that its first try may still run

**Found by** an independent check of clients' records (`retry-of-pending-loses-its-answer`).

**How it shows.** A retry under a client id is admitted while its first try is pending, and gets that one's answer. The same signed retry is posted again after the group has forgotten the first try, 45 s later in the script.
Every broker then says `timeout`, "may still run", for as long as the retry is remembered. Nothing runs twice.

**Cause.** The retry's `Duplicate` record holds the fate `Pending`, and no place of an answer. `Client::await_first` turns every fate but `Answered` into `Unresolved`, also `Forgotten`.

**Fix.** The client, and so each broker, asks the members for the records that name the first try, and gives the answer among them. The `Duplicate` opens those records where accounts are private.
If no member has it, the retry gets the bare `Duplicate`, as it does for any answer that is no longer kept. So does a cancel-all's, whose answer no index leads to.

**Test.** `client` `a_retry_whose_first_try_is_forgotten_gets_its_answer_from_history`.
