# With no roster file, FIX panicked at every start

**Found by** an independent test of the clients.

**How it showed.** A `cancel_on_disconnect` desk had a bid for an added asset, and the genesis file lay in a read-only folder. After a kill, no start succeeded.

**Cause.** A start learnt only the assets that the journal's orders paid.

**Fix.** It learns both assets of every market that the journal names. Reading the code showed that a trade for an unknown asset would also have been passed over in silence, so history now waits until that asset is learnt.

**Cost.** Such a start needs over half of the founding groups, and otherwise fails with an error.

**Test.** `test_fix` in `test_lived.py`. The wait in history has no test.
