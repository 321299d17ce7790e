# fix-drop-copy-skips-first-trades: a drop copy began at its first read

**Who found it.** An independent test of the FIX gateway.

**How it showed.** With its key granted late, or its network down at its first start, a drop copy got 2 of 5 trades and no warning.

**Cause.** Its cursor was the account's last change at the first read that succeeded. Nothing recorded when it first ran.

**Fix.** The journal has the time of the first run before the port opens. Once an asset can be read, the gateway walks its history back to that time.
It converts its own clock to the group's by the read that it has just made, so a steady skew does no harm, and the error is that read's delay, on the
early side. If the walk meets pruned history it starts there and says so. The journal is now format 3, and format 2 opens; such a drop copy dates any
asset that it has yet to read from the upgrade.

**Cost.** A copy may include a trade from a moment before its first run.

**Test.** `a_drop_copy_that_first_ran_during_an_outage_gets_the_trades_since_and_no_earlier_one`, and `journal::format2`'s stored file.

**Tried or considered.** Refusing to serve until every asset has a cursor would let one dead group, or one asset with no grant, bar all copies.
