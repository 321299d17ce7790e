# fix-asset-stuck-for-good-with-pruned-history: one unknown request barred an asset for good

It also covers `fix-asset-stuck-for-good-after-long-search`.

**Who found it.** An independent test of the FIX gateway.

**How it showed.** After an outage of 45 s, or a kill with a busy account and distant brokers, no cancel or order in that asset ran again, even after
a restart.

**Cause.** The group had forgotten a request, so the client searched history for it. That search never ended: it met pruned history, or was abandoned
after 30 s and begun again. The asset stayed closed while any request was not known to be admitted.

**Fix.** The gateway reads the account's history anyway, so it needs no search. When a group says that it has forgotten an action, a cancel is signed
again at once. For an order the gateway notes the account's last change, and judges it once its own cursor has passed that: with no receipt by then it
did nothing. That also closes a fault of the same kind, in which the client's `forgotten` was taken as a rejection before the order's fills had been
read. And an unknown request no longer bars cancels at all (see fix-cancel-starves-when-disks-are-short).

**Cost.** An action that is still open is asked about every 4 s.

**Test.** `a_forgotten_order_is_judged_by_history_and_a_forgotten_cancel_goes_again`.

**Tried or considered.** A search with no deadline would have mended the second script only.
