# A new market's name had only 3 s to be looked up

**Fixed.** Seen once in `test_seatless.py`, on a machine that was far overloaded.

**How it showed.** Python's first order in a market that had just opened raised `Unavailable`: the network "had no market when last heard from, and does not answer now". The call had a timeout of 30 s.

**Cause.** By the message, a look-up ran out of its 3 s. It is that brief because the last known market can stand in for the answer. For a new name none can.

**Fix.** The calls of Python and JavaScript repeat the look-up of a market or asset that they do not know, until their timeout.

**Test.** `test_a_new_name_has_the_whole_timeout_to_be_looked_up`.
