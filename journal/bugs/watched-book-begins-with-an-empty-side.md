# A watched book began with an empty side

**Found by** running the manual's Rust example on real peers. After the first update, `BookWatch::book` had no asks, though some were on offer.

**Cause.** Each side's snapshot comes from its own group, and one that had yet to come read as empty.

**Fix.** The first update waits for both. Until then the book is marked as unconfirmed.

**Test.** `a_watched_book_has_both_sides_from_its_first_update`.
