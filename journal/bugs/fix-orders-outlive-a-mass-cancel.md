# FIX placed orders after the mass cancel that was meant for them

**Found by** an independent test of the clients.

**How it showed.** In a relisted market, a gateway restarted with 2,000 unsent offers while their group was paused. A mass cancel by symbol was reported as done. Most of the offers then rested, and traded.

**Cause.** After a start the symbol meant the founding market, while the journal's orders had the successor's id. The gateway compared ids, so it withdrew none of them. Signed again for the successor, the mass cancel no longer waited for them either.

**Fix.** A mass cancel [covers every market that has had its symbol](../700-one-symbol-for-two-markets.md). Signing it also ends each earlier unsigned order that it covers. Reading the code showed two more cases: a later order could pass a mass cancel that was to be signed again, and a refusal that the group had forgotten counted as success. Both now wait for the successor's answer.

**Cost.** One pass over the session's steps for each mass cancel. It was not timed.

**Test.** `a_mass_cancel_after_a_start_ends_the_queued_orders_of_the_successor` and `no_later_order_passes_a_mass_cancel_that_is_signed_again`.
