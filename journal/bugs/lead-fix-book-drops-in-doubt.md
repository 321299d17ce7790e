# FIX market data did not say that a book was provisional

**Found by** a reading of the FIX gateway, and shown in a unit test.

**How it showed.** While a fill was in doubt, a refresh listed size that the fill may have taken, as if it were firm. Every other client names such fills.

**Cause.** The refresh was made from a book's levels alone, and not from its `in_doubt`.

**Fix.** While a book leaves out a fill, each of its levels has QuoteCondition I, Non-Firm. A subscription gets a refresh when that begins and ends.

**Cost.** A level that also meets the other side has two values in that field, as FIX allows.

**Test.** `fix` `a_book_that_leaves_out_a_fill_in_doubt_is_not_firm`.
