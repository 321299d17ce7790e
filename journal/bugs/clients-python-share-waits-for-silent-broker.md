# A silent broker held up Python's word that a record is private

**Found by** an independent test of the clients (`clients-python-share-waits-for-silent-broker`).

**How it showed.** With one of eight brokers paused, a maker's `fetch_fill` took the whole timeout of 30 s, and then succeeded.

**Cause.** It asks for its share once the whole record has been refused. `Private` came only when every broker had failed, which a silent one never does.

**Fix.** A broker that refuses the whole record is asked for the share at once. Only the account's own share is accepted. A shorter wait once most brokers had refused [let liars outvote a slow one](clients-python-two-liars-outvote-slow-honest-broker.md).

**Cost.** None.

**Test.** `test_a_share_waits_for_no_silent_broker_and_is_never_anothers`.
