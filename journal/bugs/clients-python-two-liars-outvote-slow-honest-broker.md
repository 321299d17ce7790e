# Two lying brokers outvote a slow honest one

**It is open.**

**Found by** an independent test of the clients (`clients-python-two-liars-outvote-slow-honest-broker`).

**How it shows.** A Python client has three brokers. Two, of different groups, answer an owner's read with an unproved `private`, and the honest one takes 4 s. The read raises `Private` while the honest broker is still answering, though `timeout` is 30 s. Format 3 raised it at once.

**Cause.** `most_refuse` in `faults.py` lets `brokers.py` cut the deadline to 3 s (three times `patience`) on the word of most brokers, though each group may have a liar.

**A way to fix it.** Wait until `timeout` for a broker that is still answering. A read that really is private would then take that long whenever a broker is silent. Not tried yet.

**Test.** `clients/python/tests/test_outvoted.py` `test_two_liars_do_not_outvote_a_slow_honest_broker`, which is expected to fail.
