# An order traded after its retry was refused

**It is fixed.** Format 4 left the case of a fast clock, which the last section ends.

**Found by** an independent test of the clients (`lead-ccxt-rejected-retry-then-trades`).

**How it showed.** A broker held up a post-only bid, which raised `RequestTimeout`. The retry under the same `clientOrderId` would take, so it got a final error. The ask then went, and the first try arrived, rested and was filled.
The plain Python client did the same. It also called a retry safe to sign anew if that never ran or could not be signed, whatever had become of the first try.

**Cause.** A refusal keeps no client id, and the client did not remember that a try under that id was still unknown.

**Fix.** `tries.py` keeps each named action from when it is sent until it has an outcome, also if its task is cancelled. Before a retry is reported as refused or never run, the earlier requests are sent again.
If one runs, the retry gets its answer, or `DuplicateId` if the terms differ. While one stays unknown, so does the retry. A retry that cannot be signed is `CutOff`.
The Rust `Client` had the same fault. It keeps its named tries for five minutes, in `handle/tries.rs`, and a retry that fails waits for their fates: for up to 15 s, and then it is `Unresolved` if one is unknown.

A new process, the command line and HTTP know of no earlier try, so the ledger covers them, under `Rule::OrderedTries`. It notes the stamp and height of a named action that is refused or may yet be, and of one that is told `Duplicate` of such an action.
A try with an earlier stamp is then `superseded`, unless it cites that height. So a signer that has seen the refusal is never barred, whatever the clocks say. An order that has expired notes nothing, and safeguards are never barred.

**Cost.** In a client, a failed retry takes a second round trip, and up to a second `timeout`. Sending a request again can run the other unknown actions of its batch. A try is kept for a day, or for five minutes past 65,536 client ids.
The ledger keeps 32 bytes and an index entry for about five minutes for each named action that is refused, waits or claims, and looks each new client id up in about five more tables. That has not been timed.
A signer whose clock is behind, and that cites no height, is refused for that long under an id for which another signer has been refused.

**What is left.** A first try from a clock that is ahead has the same bytes as a try that is signed after the refusal, by a signer who has not heard of it. The first rule showed what it costs to refuse those.
A broker's refusal and `never_ran` still speak only of the one try, since no ledger has seen it.

**Tried and undone.** `e6c2425` built that: the ledger refused any try with an earlier admit-by time than a refused one's, as `superseded`. An independent test of it found:

- `/v1/prepare` gives 30 s and the other clients 15 s. So after a refusal over HTTP, a new try from Python was `superseded` for 15 s (`new-try-refused-after-http-refusal`), and a held HTTP try still outranked a Python retry.
- CCXT's edit by name probes with an expired order under the user's id, which then barred the real order on its way (`ccxt-edit-by-name-kills-order-on-its-way`).
- A retry that got `Duplicate` of a pending try barred nothing (`refused-retry-then-earlier-try-trades`).

The first two need no fault, so it was reverted.

**Test.** `clients/python/tests/test_refused_retry.py`, and in Rust `a_retry_is_not_called_refused_while_its_first_try_may_run`. In `market`, `client_ids::a_try_that_was_held_up_does_not_run_once_its_retry_has_been_refused` and the four after it.

## Format 5

With a clock 5 s fast, an invoice of 100 was paid 200 on real peers. No stamp orders tries now: one runs only if it cites the last refusal under its id ([entry 232](../232-what-a-barred-try-is-told.md)).

**Test.** `client_ids::a_try_from_a_fast_clock_does_not_run_after_another_signers_retry_was_refused`.
