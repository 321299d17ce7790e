# Two lying brokers outvoted a slow honest one

**Found by** an independent test of the clients (`clients-python-two-liars-outvote-slow-honest-broker`).

**How it showed.** A Python client had three brokers. Two, of different groups, answered an owner's read with an unproved `private`, and the honest one took 4 s. The read raised `Private` while that was still answering, though `timeout` was 30 s.
It did so too if the honest one failed once for any other reason. Three liars that denied history could cut a list short in the same way.

**Cause.** The word of most brokers cut the deadline to three times `patience`, though each group may have a liar.

**Fix.** `Private` comes early only when every broker has said so or is down. `fetch_fill`, for which the deadline had been cut, no longer waits for that verdict.
The deadline for history is cut only if more brokers deny it than there are groups, so that one of them is honest, or if each of the rest has lately let a whole such call run out.
Without that exception one paused broker would cost every denial a whole `timeout`, and `fetch_last_trade` would never end. It lasts until that broker answers, and ten times `timeout` at most.

**Cost.** While a broker is silent or failing, a read that really is private takes `timeout`. So does one read of pruned history in five minutes, on a list with no more deniers than groups.
Most brokers could [still end a history](liars-have-history-called-pruned.md) while every honest one was down.

**Test.** `clients/python/tests/test_outvoted.py`; in `test_brokers.py`, the two `test_liars_do_not_outvote_` tests and `test_a_silent_broker_holds_up_the_end_of_history_once_until_it_answers`.
