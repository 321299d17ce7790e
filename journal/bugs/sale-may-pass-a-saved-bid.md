# A sale that finds some lots may pass a saved bid

**Open.** It was found by reading, and has not been seen. Only a sale that finds nothing asks the sender whether a saved bid is on its way (D5). [Entry 1202](../1202-a-sale-ahead-of-saved-bids.md#not-examined) has the case.

**Test.** None.
