# A cancel of a retry from format 5 left the order open

**Fixed**, before its release.

**Found by** an independent test of [the fixes for taking back](../620-ends-that-come-before-their-order.md), on real peers.

**How it showed.** The new command line said "nothing to cancel" for a retry that had run under format 5.

**Cause.** The client's own look-up was deleted when the ledger began to name first tries, which format 5 does not.

**Fix.** Rust and the command line fall back on that look-up. Python and HTTP never had it.

**Test.** None in the repository. The case was run again on real peers of both formats.
