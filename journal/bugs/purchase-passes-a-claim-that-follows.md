# A purchase passed a claim that was held back

**Fixed.** A tester found it in [the rule by which claims follow](../1902-claims-follow-the-keepers-fills.md), with `book11-purchase-passes-a-claim-that-follows`.

**How it showed.** A purchase at 100 was held back behind an open sale. A second one paid 101 and settled. A cut then failed the sale and the first purchase, and the ask at 100 came back.

**Cause.** A claim followed only sales that crossed its own asks, since claims end in their order. One that is held back no longer does.

**Fix.** Once a claim follows a fill, all later ones in its book do. More claims wait in a busy market, which has not been timed.

**Test.** `a_claim_follows_whatever_an_earlier_one_follows` in `market`.
