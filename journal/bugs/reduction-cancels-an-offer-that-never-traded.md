# A reduction cancelled an offer that never traded

**Partly fixed.** A tester's recorded load found it, and `record9-reduction-cancels-an-ask-that-never-traded` shows it with one cut.

**How it showed.** An ioc picked 6 lots of an ask of 10, and its fill failed. The maker reduced the ask to 5 meanwhile, and lost all of it.

**Cause.** A reduction counted open picks as trades. It had two exceptions: it waited for a sweep's picks, and left out those of a bid in a book that was down.

**Fix.** The book counts only what has settled, and both exceptions are gone. If open fills leave the order nothing, its group has the reduction wait as a cancel does, and decides when they have ended. A third exception, for asks in a book that is down, was weighed. It would miss a fill that fails while the book is up.

**Cost.** Such a reduction frees the rest of the escrow only when those fills end. A cancel still frees it at once. At an upgrade, or in a sender that is cut off, such a reduction still cancels its order: an existing test showed that the escrow would be held until the healing.

**Test.** `a_reduction_below_what_a_fill_holds_keeps_the_offer_if_that_fails`, in `market`.
