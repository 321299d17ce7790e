# FIX called an open successor delisted

**Found by** an independent test of listings.

**How it showed.** After each start, and after a relisting, the first order under the market's name was rejected: "the market is delisted".

**Cause.** The order was signed for the last market known under that name, and the ledger's refusal was passed on.

**Fix.** Such an order keeps its turn, and is signed again with the same size and price in the successor's steps. It is rejected if they do not fit those. An order that does not fit the steps known so far waits for a look-up before it is rejected.
One that has been cancelled, replaced or mass-cancelled meanwhile, or was in flight across a restart, is not signed again, and keeps the refusal.

**Cost.** Two more round trips for the first orders that meet a successor.

**Test.** `crates/cli/tests/fix/successors.rs`, on real peers.
