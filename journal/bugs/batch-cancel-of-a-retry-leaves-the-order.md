# In a batch, a cancel by a retry's id left the order open

**Fixed.**

**Found by** a tester, with `clients9-batch-cancel-of-a-retry-leaves-the-order`.

**How it showed.** The cancel said that nothing was open, and the order then traded.

**Cause.** Only `Client::act` followed a miss to the first try. A batch showed the bare result.

**Fix.** All that `act` does after its first result is now `Client::follow_up`, which a batch and `start_order` call too. So they also search history for an old transfer or order, and the batch's own special case for that is gone.

**Cost.** What follows up is sent after the rest of its batch.

**Test.** Python's `test_a_batch_cancels_by_the_id_of_a_retry`.
