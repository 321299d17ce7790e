# A FIX order outlived its client's disconnect

**Fixed.**

**Found by** an independent test of the clients.

**How it showed.** A `cancel_on_disconnect` session's key was revoked, and its client left. The key was granted again, and a client logged on within 5 s. The old quote filled 16 s later.

**Cause.** The gateway gave its own cancel up after one refusal, and the next client renewed the session's switch. It sent none for an order whose client's cancel was still pending, though that too could be refused. And it took a cancel that was admitted and then forgotten to have run.

**Fix.** Each order from before the disconnect is cancelled again until it has ended.

**Cost.** A key that stays revoked never reads that its orders have ended, so the gateway keeps sending their cancels. The gap grows from 250 ms to 10 s.

**Test.** `an_order_whose_client_has_gone_is_cancelled_until_it_has_ended`.
