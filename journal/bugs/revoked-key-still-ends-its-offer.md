# A revoked key still ended its offer, and revocations piled up in a cut

**Fixed.** A tester found it on real peers, with `book7-revoked-key-still-cancels`. The second was found by reading.

**How it showed.** A key that was revoked in BTC sent a bid from EUR across the ask that it had signed, and the ask closed. And while a keeper was away, each revocation queued one more entry for it, without bound.

**Cause.** The book heard of a revocation by an entry, which waited behind its owner's ends.

**Fix.** That entry is gone, since [a self-trade now ends the newer order](../1511-a-self-trade-ends-the-newer-order.md).

**Test.** `an_order_of_any_kind_keeps_what_it_has_taken_and_leaves_its_owners_offer` and `a_key_that_is_granted_and_revoked_in_a_cut_leaves_nothing_for_the_keeper` in `market`.
