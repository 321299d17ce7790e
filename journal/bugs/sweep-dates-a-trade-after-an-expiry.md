# A sweep dated a trade after its bid had expired

**Fixed.** The script `book7-sweep-dates-a-trade-after-its-bid-expired` found it.

**How it showed.** One payer's clocks were 1.5 s ahead. The sweep's trade in another market was dated 595 ms after the bid's expiry, and the audit failed from then on.

**Cause.** The keeper held each expiry against its own time, but dated the whole grant after the latest time of any payer.

**Fix.** It holds each expiry against the grant's date. So a sweep now fails there, for an ask as for a bid.

**Tests.** `one_book::expiry::no_sweep_dates_*` in `market`.
