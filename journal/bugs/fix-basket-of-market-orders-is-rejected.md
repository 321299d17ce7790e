# A basket of FIX market orders was rejected between sites

**Partly fixed.** Found by an independent test with no fault, between three sites 40 ms apart.

**How it showed.** A session sent ten market orders at once, one in each half of five full books. Eight or nine were rejected with "the book could not be read in time". One order a second was never rejected.

**Cause.** A session may wait for look-ups and books for 1 s in every 2 s, so that they hold up no cancel for long. It looked up each symbol and read each book in turn. One such read took 150 to 660 ms there, so most orders got none.

**Fix.** The session begins all the reads of a batch of requests before it serves the first. Each row adds to the one before. Sixteen debug peers ran on three cores of a busy machine, with three baskets in a run.

| Change | Rejected of ten, by basket |
|---|---|
| None | 9, 8, 8 |
| A batch's reads run side by side, and a price is read again if it is 250 ms old at its order's turn | 5, 5, 2; 8, 5, 3 |
| The 250 ms count at the batch's start | 1, 3, 0; 2, 1, 0 |
| A batch that has begun a read waits 5 ms for more requests | 1, 0, 0; 1, 1, 0 |

The first form threw away the quick reads while it waited for a slow one. In the second, a basket came in two batches, whose waits added up. A batch's orders were always signed at its end, so a price can be no older at signing than before.

**What is left.** The rejections in the last row were not traced. The likely cause is a single read that takes over the second that the manual allows. A steady flow of market orders in many books can also use up the session's time. The whole cure is to let an order wait for its price without holding up the session.

**Tests.** Those in `fix/src/symbols.rs`, with made-up reads. No test has a basket on real peers, since its outcome would depend on the machine's speed.
