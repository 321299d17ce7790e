# Hints in a partition let a new order pass a resting one

**Found by** an independent test of the ledger's fixes (`ledger-hints-let-new-order-pass-after-partition`). Format 3 fails too.

**How it showed.** Someone sent hints for a crossed book while its groups were apart. After they healed, a later and worse order traded first.

**Cause.** The fix for [KB11](record-kb11-new-order-passes-resting.md) kept the home from trying a match that must fail, since the pause after it could outlast the partition. A hint still tried one.

**Fix.** A hint makes the same test. Rules 4. It costs nothing: the hint was answered as not opened before, too.

**Test.** `market` `matching::no_new_order_passes_offers_that_came_to_cross_during_a_partition` now runs with hints and without.
