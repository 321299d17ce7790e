# A cancel of a retry's id left the order open

**Fixed.**

**Found by** reading, in an independent test of the clients.

**How it showed.** A trader whose retry goes unanswered has only that id. `cancel` and `reduce` said that it was not open, while the first try rested.

**Cause.** The ledger knows an order only by its first try's id.

**First fix.** The Rust client fetched the retry's answer, and went on to the first try. That held only for the 20 s in which the ledger knew the retry's fate. An independent test showed it to fail for an expired key, which may not read that answer. Python and HTTP did not follow the id at all.

**Fix.** The ledger keeps for a day which order each retry found. It answers a cancel or reduction of the retry with a `Duplicate` that names that order, and never with "nothing to cancel". Rust, the command line, Python and CCXT go on to it. A program on bare HTTP, or of format 5, is told the id and must sign again.

**Not built.** The ledger could close the first try itself. But every released client, proof and audit takes a close of another order than the signed one for a lie of the group's.

**Cost.** A second round trip for such a cancel, and about 90 bytes for each retry of an order.

**Limit.** An id is a hash, so nobody can tell what a retry that never arrived was a retry of. Its cancel bars it, and says so. CCXT's cancel by client id covers that case.

**Test.** `market` `client_ids::taking_back_a_retry_leads_to_the_first_try_and_shows_nothing_of_it`; `a_retrys_id_reduces_and_cancels_the_first_try`; Python `test_a_retrys_id_takes_back_the_first_try`.
