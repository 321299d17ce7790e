# A new Python program knew only the founding markets

**Found by** an independent test of the clients.

**How it showed.** CCXT's first `load_markets()` gave the genesis file's list, and the example maker could not start on a later market. A search then found that `cancel_orders` called an id in an added asset wrong, and that a look-up which got no answer ended in "there is no market".

**Cause.** The constructor filled `markets`, so CCXT never loaded them. A look-up hid its own failure.

**Fix.** `Client.load_markets` is the one way. CCXT's first `load_markets()` and the example use it, and it raises if the groups do not answer. CCXT's first read also asks, and what was learnt outlasts `close`. A name that cannot be looked up raises `Unavailable`.

**Cost.** Two more reads at the start. In an outage, a program's first read takes up to 3 s longer to fail.

**Test.** `test_relisted.py`, and in `test_coverage.py` the tests of a new CCXT program, of the example maker, and of a name that cannot be looked up.
