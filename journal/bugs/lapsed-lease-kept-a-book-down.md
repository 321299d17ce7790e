# A lapsed lease kept a book down for half a second more

**Found by** the peer's test of leases and a drill, when the one book became the only matching.

**How it showed.** After a group had renewed a lease that had lapsed, takers were refused as `group_unreachable` for another 520 ms.

**Cause.** No fill opens with no lease (T8). The keeper took that for a cut, and so waited for the answer to its next question (D17).

**Fix.** A book is down while the lease is lacking, and no longer. A lapsed lease is no sign that it has missed an entry.

**Tests.** The peer's `leases` tests, unchanged.
