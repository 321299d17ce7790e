# An order traded after its retry was refused

**Found by** an independent test of the clients (`lead-ccxt-rejected-retry-then-trades`).

**How it showed.** A broker held up a post-only bid, which raised `RequestTimeout`. The retry under the same `clientOrderId` would take, so it got a final error. The ask then went, and the first try arrived, rested and was filled.
The plain Python client did the same. It also called a retry safe to sign anew if that never ran or could not be signed, whatever had become of the first try.

**Cause.** A refusal keeps no client id, and the client did not remember that a try under that id was still unknown.

**Fix.** `tries.py` keeps each named action from when it is sent until it has an outcome, also if its task is cancelled. Before a retry is reported as refused or never run, the earlier requests are sent again.
If one runs, the retry gets its answer, or `DuplicateId` if the terms differ. While one stays unknown, so does the retry. A retry that cannot be signed is `CutOff`.
The Rust `Client` had the same fault. It keeps its named tries for five minutes, in `handle/tries.rs`, and a retry that fails waits for their fates: for up to 15 s, and then it is `Unresolved` if one is unknown.

**Cost.** A failed retry takes a second round trip, and up to a second `timeout`. Sending a request again can run the other unknown actions of its batch. A try is kept for a day, or for five minutes past 65,536 client ids.

**The ledger's part.** A new process knows of no earlier try, and nor do the command line and HTTP. So under `RefusedRetries` the ledger keeps a refused action's client id until its admit-by time,
and refuses any try under it with an earlier one as `superseded`. Cancels and the like are exempt, since a late one does no harm. That costs 24 bytes for each named refusal, for as long as it could have been admitted.
The clients' lists stay, for a retry that is never admitted or is refused by a broker, and for one whose admit-by time is no later.

**Limits.** A program that gives its retry an earlier admit-by time than its first try is not covered, and after a refusal such a try is itself `superseded`.
From a new process, `never_ran` and a broker's refusal speak only of the one try, as the manual says.

**Test.** `clients/python/tests/test_refused_retry.py`, where `test_a_first_try_that_runs_after_its_retry_was_refused_is_the_answer` now shortens the retry's window, since the ledger otherwise stops the first try.
In Rust, `a_retry_is_not_called_refused_while_its_first_try_may_run`, and `market` `client_ids::a_try_that_was_held_up_does_not_run_once_its_retry_has_been_refused`.
