# A silent broker held up Python's word that a record is private

**Found by** an independent test of the clients (`clients-python-share-waits-for-silent-broker`).

**How it showed.** With one of eight brokers paused, a maker's `fetch_fill` took the whole timeout of 30 s, and then succeeded.

**Cause.** It asks for its share once the whole record has been refused. `Private` came only when every broker had failed, which a silent one never does.

**Fix.** Once most brokers have refused, the rest get three times `patience`, as they do when most deny history.

**Cost.** None. Such a call still takes about 4 s while a broker is silent.

**Test.** `test_a_silent_broker_does_not_hold_up_word_that_a_record_is_private`.
