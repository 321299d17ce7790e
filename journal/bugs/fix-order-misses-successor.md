# FIX called an open successor delisted

**Found by** an independent test of listings.

**How it showed.** After each start, and after a relisting, the first order under the market's name was rejected: "the market is delisted".

**Cause.** The order was signed for the last market known under that name, and the ledger's refusal was passed on.

**Fix.** Such an order keeps its turn, and is signed again with the same size and price in the successor's steps. It is rejected if they do not fit those. An order that does not fit the steps known so far waits for a look-up before it is rejected.
At first one that was changed before its answer, or in flight across a restart, kept the refusal. Now the journal says which orders may move, a replacement moves with its order, and an order that a cancel has overtaken ends as Canceled.

**Cost.** Two more round trips for the first orders that meet a successor.

**Test.** `crates/cli/tests/fix/successors.rs`, on real peers, and `crates/fix/src/trading/tests/successors.rs`.
