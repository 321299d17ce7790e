# With no lease, no cancel was sent to an added asset

**Fixed.**

**Found by** an independent test of listing.

**How it showed.** Half of the founding groups were down, and the client's lease had ended. A cancel in an added asset, whose group was up, said that no broker reached it. The offer stayed.

**Cause.** With no lease a cancel goes by the machine's clock, but only to a group that had answered the survey. A survey asks only founders, so an added group never had.

**Fix.** A group that the survey does not ask is not taken to be out of reach. The command line, HTTP and FIX share that code.

**Test.** `cli` `a_cancel_reaches_a_new_asset_though_its_trader_cannot_confirm_the_members`, on real peers.
