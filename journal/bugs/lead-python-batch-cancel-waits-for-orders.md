# A cancel in a Python batch waited behind its stuck orders

**Found by** an independent test of the clients, as a lead. A test with a stand-in for the network reproduced it.

**How it showed.** A batch sends four requests to a group at a time. With four requests of orders stuck, a later cancel was not sent until one ended. If those were post-only orders or replacements that were then cut off, it was never sent.

**Cause.** All requests shared the four turns, and only a taker's being cut off was known to say nothing about a cancel.

**Fix.** Requests with a cancel, a cancel-all or a revocation have four turns of their own, and only such a request's being cut off ends the others. Orders still start after the cancels before them, whose funds they may need.
A request with both cancels and orders gives its turn back after `patience`, once a read shows that the group is in reach.

**Cost.** A batch may have eight requests under way in a group, and more while mixed ones are slow. A cancel behind four stuck mixed requests waits `patience` and one read.

**Test.** `clients/python/tests/test_batches.py`.
