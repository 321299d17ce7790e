# A grant that waited undid the revocation behind it

**Found by** an independent test of the ledger's fixes (`ledger-waiting-grant-undoes-revocation`). Format 3 passes.

**How it showed.** In a crowded group, one request granted a key and revoked it, while a fill was about to pay the owner. Both were acknowledged, and the key then placed an order.

**Cause.** The grant waited for the fill that would pay its bond. The revocation used to wait for a bond too, and so kept its turn by chance. Once [it needed none](lead-revocation-needs-a-bond.md), it ran first. Stamps order whole requests, so nothing refused the grant.

**Fix.** An action that changes a key, or sets the switch, waits behind an earlier one of its request that waits to set the same. Rules 4.

**Cost.** Such a revocation is answered when the grant's wait ends. Until then the key has not been granted. A revocation in a request of its own waits for nothing.

**Not chosen.** Refusing the waiting action as `superseded`. For [the switch](ledger-delayed-switch-undoes-later-setting.md), that would let a maker withdraw a delayed cancel-all.

**Test.** `market` `room::a_grant_that_waits_for_its_bond_does_not_undo_a_later_revocation_of_its_request`.
