# Cancel-alls that spare every offer kept everyone from the book

**Found by** a review of the same fault in sessions' switches.

**How it showed.** An owner with 100,000 offers sent a cancel-all in each commit, all numbered before those offers. Nothing closed, and a read of the book had no answer for as long as that went on.

**Cause.** A read waits until no stop has offers left to look at. A stop that spares them leaves as many for the next.

**Fix.** A read does not wait for a stop that began after it was ordered, once that stop has spared an offer (O11). The read is still newer than its question, and that stop has yet to be acknowledged.

**Test.** `market` `signing::cancel_alls_that_spare_every_offer_keep_nobody_from_the_book`.
