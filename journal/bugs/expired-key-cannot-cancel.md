# An expired grant left a bot's orders live, with no way to cancel them

**Found by** an independent tester's reading of the code, and then shown on real peers.

**How it showed.** A grant expired while its key had orders open. Every cancel was refused as `not_authorised`, also those of a FIX session with `cancel_on_disconnect`. Only the owner's key, which may be offline, could close them.

**Cause.** An expiry ended every right at once, though the orders outlast it.

**Fix.** A key that could trade may cancel and stop until it is revoked. It may not set the switch, since that could put off a firing. Python reads the group's time without naming the account if the key may no longer read that.

Closing a key's orders at its expiry was not built: every offer would have to remember its key. The cost of this fix is that a leaked key can cancel, and see what its cancels answer, until it is revoked.

**Test.** `market` `rights::a_key_that_could_trade_cancels_after_its_expiry_until_it_is_revoked`; Python `test_founded.py`.
