# A FIX cancel that was in flight at the upgrade left its order open

**Found by** an independent test that stopped real peers and a gateway of e491091 with a cancel on its way, and started the new programs on their files.

**How it showed.** The client got an OrderCancelReject, "the request has an old form", and the offer stayed in the book. After a stop of over 30 s the same cancel ran.

**Cause.** The gateway sends again the bytes in its journal, and format 5 refuses their form. It signed a cancel again only if that had missed its admit-by time.

**Fix.** A cancel or mass cancel that is refused for its form is signed again. An order is still rejected, since it is not as good late.

**Test.** `fix` `a_cancel_that_was_signed_before_an_upgrade_is_signed_again`.
