# A seller that loses a race can prove nothing

**Fixed.** It came with the one book. A tester found it with `liars7-losing-seller-has-no-proof`.

**How it showed.** Two traders race to sell to one bid, with 40 ms between the groups. The loser's `prove claims` said that there was no record that its order claimed the offer. A losing buyer got its proof.

**Cause.** A proof knew an attempt only by its fill's `Open`, and a sale that picks nothing opens no fill.

**Fix.** Such a sale is shown by its signed request, its receipt and its answer. That needs nothing new in history, so it works for format 7 too. To open an empty fill for each loser would have cost it a round trip.

**Cost.** Its row has no fill, and its time is by the other group's clock. So the proof shows that the sale got nothing and who had the bid, but not their order in the book. Only the keeper's own records have that.

**Test.** `a_loser_can_prove_which_claim_beat_it`, in `market`.
