# A cancel of a retry's id left the order open

**Partly fixed:** for a retry that its group has had, and for any retry in the client that sent it. If the retry never arrived, another program is told to [cancel by client id](../912-cancelling-by-client-id.md). The expected failure is `known_issue_the_ledger_cannot_follow_a_retry_that_never_arrived`.

**Found by** reading, in an independent test of the clients.

**How it showed.** A trader whose retry goes unanswered has only that id. `cancel` and `reduce` said that it was not open, while the first try rested.

**Cause.** The ledger knows an order only by its first try's id.

**First fix.** The Rust client fetched the retry's answer, and went on to the first try. That held only for the 20 s in which the ledger knew the retry's fate. An independent test showed it to fail for an expired key, which may not read that answer. Python and HTTP did not follow the id at all.

**Fix.** The ledger keeps for a day which order each retry found. It answers a cancel or reduction of the retry with a `Duplicate` that names that order, and never with "nothing to cancel". Rust, the command line, Python and CCXT go on to it. A program on bare HTTP, or of format 5, is told the id and must sign again.

**Not built.** The ledger could close the first try itself. But every released client, proof and audit takes a close of another order than the signed one for a lie of the group's.

**Cost.** A second round trip for such a cancel, and about 90 bytes for each retry of an order.

**Test.** `market` `client_ids::taking_back_a_retry_leads_to_the_first_try_and_shows_nothing_of_it`; `a_retrys_id_reduces_and_cancels_the_first_try`; Python `test_a_retrys_id_takes_back_the_first_try`.

## A retry that never arrived

Its cancel barred it, and the first try stayed. The Rust and Python clients now remember what they sent. If such a cancel or reduction finds no order, they take back their own earlier tries, and then the open order with that client id, market and price, if it is older and no larger.
That costs one read whenever a cancel overtakes a named order. If the read fails, so does the call. Each remembers the tries that have no outcome, and 16,384 more.

The tests are `a_cancel_of_a_retry_that_its_group_never_had_ends_the_first_try_and_no_other_order`, and `test_the_id_of_a_retry_that_never_arrived_takes_back_the_first_try` with the next.

**That left, by proof, any other program,** such as a second run of the command line. It and the ledger have only the id, which is a hash over a random 64-bit number. So a lost retry looks just like a lost first try of another order, whose cancel must close nothing. The answer says only that this id is barred.

An id could be made to show more, and two ways were weighed. Neither was built.

| Option | Why not |
|---|---|
| Part of the id is a hash of the account and the client id | Ids are public, and client ids can be guessed. So anyone could tell whose order is on the tape. Format 6 would also give the same action another id. |
| The number is derived from the secret key and the client id, so that tries share a tag | `prepare` and signers elsewhere have no such key. The tag also covers the date, which a retry may change. |

## After a third try

An independent test of the ledger found that Python forgot a lost retry once a later try was answered, and that `edit_order` never followed one.
It now keeps which order ran in each such try's place. Cancels, reductions, edits and `fetch_order` go on to that.

The tests are `test_a_lost_retry_is_still_followed_once_a_third_try_has_been_answered` and the next.

## A retry that ran in format 5

That format keeps no table of retries. Python now does as Rust: if a cancel's fate points to an answer with no fills, it fetches that, and cancels the first try that it names. That costs one read when an unfilled order is cancelled twice. The Python client that sent the retry needs no read.

**That left** bare HTTP, whose caller must fetch that answer and sign again itself. So it is for another program's reduction, and for its cancel once the fate is forgotten after 20 s. The answer comes from a released program, and its rows have nothing for the new one to import.

That search and its tests have since been deleted.

## Deleted, and put back

Cancelling by client id at first deleted the table of retries, `RanAs` and their tests, as a second way to do one thing. A review put the tests back, and they failed on real peers:

- In format 7, another program's cancel by the id of a retry that had arrived was told "not an open order", and the order stayed. Release 0.6.0 had promised to follow it for a day (O9).
- A group of format 6 still named the first try, and a new client read that as "that client id belongs to another action". So in the first step of the upgrade even the sender's cancel failed.

The wrong guess was that a better call frees a released promise. A program that follows the manual of 0.6.0 has only the retry's id.

| Option | Verdict |
|---|---|
| Clients follow format 6's answer, and format 7 has no table | Fixes only the second. |
| The ledger closes the first try itself | Clients, proofs and the audit take that for a lie, and format 6 would still need `RanAs`. |
| **Put back the table, its rows and `RanAs`** | Chosen. It is one way for both formats, and an upgrade keeps the day's retries. |

Against format 6, the Rust sender of a retry that never arrived also got `NotUpgraded`. It now looks the order up, as Python does.

The search for a retry that ran in format 5 stays deleted, since clients now need format 6 or 7. Such a retry has no row, so after an upgrade from format 5 only its sender or the client id finds the order.

The tests are those under "Test" above, `test_old_retries.py`, `upgrading::early_clients` and `test_another_program_takes_back_the_first_try_by_a_retrys_id`.

## Another program is no longer told that nothing is open

An id [now shows whether it had a client id](../1800-what-counts-as-an-earlier-try.md). If the cancel of such an id finds nothing, and that id never ran, the client reads the account's open orders. If one with a client id is old enough to be the first try, the call ends in `cannot_tell`, and says to cancel by the client id.

It cannot go on by itself. More bits of the id could be made to fit the client id, but eight of them cost 256 hashes for each order, and would still end one stranger among 256 open orders.

That costs two reads for such a miss. The test is `test_another_program_is_not_told_that_a_lost_retry_left_nothing_open`.
