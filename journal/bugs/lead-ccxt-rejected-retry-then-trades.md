# An order traded after its retry was refused

**It is fixed within one Python, CCXT or Rust client, and open for a program that has restarted.**

**Found by** an independent test of the clients (`lead-ccxt-rejected-retry-then-trades`).

**How it showed.** A broker held up a post-only bid, which raised `RequestTimeout`. The retry under the same `clientOrderId` would take, so it got a final error. The ask then went, and the first try arrived, rested and was filled.
The plain Python client did the same. It also called a retry safe to sign anew if that never ran or could not be signed, whatever had become of the first try.

**Cause.** A refusal keeps no client id, and the client did not remember that a try under that id was still unknown.

**Fix.** `tries.py` keeps each named action from when it is sent until it has an outcome, also if its task is cancelled. Before a retry is reported as refused or never run, the earlier requests are sent again.
If one runs, the retry gets its answer, or `DuplicateId` if the terms differ. While one stays unknown, so does the retry. A retry that cannot be signed is `CutOff`.
The Rust `Client` had the same fault. It keeps its named tries for five minutes, in `handle/tries.rs`, and a retry that fails waits for their fates: for up to 15 s, and then it is `Unresolved` if one is unknown.

**Cost.** A failed retry takes a second round trip, and up to a second `timeout`. Sending a request again can run the other unknown actions of its batch. A try is kept for a day, or for five minutes past 65,536 client ids.

**What is left.** A new process knows of no earlier try, and `first_tried` does not tell a retry from a first try. HTTP and the Rust `Core` keep no such list, and in Rust a retry that cannot be signed speaks only of itself. Only the ledger could cover them all, by keeping a refused action's
client id against actions with no later admit-by time.

**Tried and undone.** `e6c2425` built that: the ledger refused any try with an earlier admit-by time than a refused one's, as `superseded`. An independent test of it found:

- `/v1/prepare` gives 30 s and the other clients 15 s. So after a refusal over HTTP, a new try from Python was `superseded` for 15 s (`new-try-refused-after-http-refusal`), and a held HTTP try still outranked a Python retry.
- CCXT's edit by name probes with an expired order under the user's id, which then barred the real order on its way (`ccxt-edit-by-name-kills-order-on-its-way`).
- A retry that got `Duplicate` of a pending try barred nothing (`refused-retry-then-earlier-try-trades`).

The first two need no fault, so it was reverted. Another attempt should order tries by their stamps' times, skip refusals for expiry, and note a `Duplicate` of an open action.

**Test.** `clients/python/tests/test_refused_retry.py`. Its `test_an_order_whose_retry_was_refused_never_trades[True]`, with a new client, is expected to fail. In Rust, `a_retry_is_not_called_refused_while_its_first_try_may_run`.
