# Python's calls for all assets left out one that had just joined

**Found by** an independent test of listings on real peers.

**How it showed.** A client that was started before an asset joined answered calls for every asset, such as its balances, without that one, and said nothing.

**Cause.** "All assets" meant those that the client already knew.

**Fix.** Such a call also asks the founding groups what has joined, beside its own work, and then covers any newcomer. If that cannot be learned, it raises `Unavailable`.

**Test.** `clients/python/tests/test_listings.py`.
