# A reduction cancelled an offer that never traded

**Fixed.** A tester's recorded load found it, and `record9-reduction-cancels-an-ask-that-never-traded` shows it with one cut.

**How it showed.** An ioc picked 6 lots of an ask of 10, and its fill failed. The maker reduced the ask to 5 meanwhile, and lost all of it.

**Cause.** A reduction counted open picks as trades. It had two exceptions: it waited for a sweep's picks, and left out those of a bid in a book that was down.

**Fix.** The book counts only what has settled, and both exceptions are gone. If open fills leave the order nothing, its group has the reduction wait as a cancel does, and decides when they have ended. A third exception, for asks in a book that is down, was weighed. It would miss a fill that fails while the book is up.

**In a cut or an upgrade** such a reduction still cancelled its order at first, since a group that is cut off must free its escrow. [Entry 1920](../1920-a-reduction-that-waits-in-a-cut.md) has the cure.

**Cost.** With no fault, such a reduction frees the rest of the escrow only when those fills end. A cancel still frees it at once. In a cut it is answered as late as a cancel would be.

**Tests.** `a_reduction_below_what_a_fill_holds_keeps_the_offer_if_that_fails` and `a_reduction_below_what_a_fill_holds_outlasts_a_cut_and_an_upgrade`, in `market`.
