# With no lease, FIX sent no mass cancel in a listed market

**Found by** an independent test of the clients.

**How it showed.** With no roster file and two unrelated groups of four down, a mass cancel was rejected. In a successor it got no answer. The offer then traded.

**Cause.** The gateway learnt a market only from a read that it could believe, and of a successor only from a refusal that it could believe.

**Fix.** As in [the Rust client](../570-aiming-a-cancel-with-no-lease.md), an unconfirmed listing may aim a stop. Failing that, the session's own orders name the market. A mass cancel with no answer after a second is aimed again if such a word names another market.

**Cost.** It leaves up to about 2 s late. Its report still waits for a lease.

**Test.** `a_mass_cancel_with_no_answer_follows_an_unconfirmed_word_once` and `a_mass_cancel_whose_symbol_cannot_be_looked_up_goes_by_the_sessions_orders`.
