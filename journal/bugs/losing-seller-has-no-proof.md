# A seller that loses a race can prove nothing

**Open.** It came with the one book. A tester found it with `liars7-losing-seller-has-no-proof`, which still fails on format 8.

**How it shows.** Two traders race to sell to one bid, with 40 ms between the groups. The loser's `prove claims` says that there is no record that its order claimed the offer. A losing buyer gets its proof.

**Cause.** `attempts_in` in `verify/src/proof/claims.rs` knows an attempt only by its fill's `Open`. A sale that picks nothing opens no fill, so nothing that its owner may read ties it to the bid. No fix was tried.

**Test.** None. In one room the loser gets its proof, both from one batch and from two clients. So a test on peers would depend on timing, and the ledger's rig would be the place for one.
