# `--replaces` could drop the terms of an order that was not yet placed

**Fixed.**

**Found by** reading, in an independent test of the clients.

**How it showed.** For an order that was still on its way, the command signed a plain gtc order with no expiry or fee. Had the old one arrived first, that would have replaced it. `edit` called such an order not open.

**Cause.** An order that is in no book yet was taken for one that has ended.

**Fix.** Both, and `Client::edit`, wait until its fate is decided, or fail and send nothing.

**Cost.** One more read if the order is not open.

**Test.** `no_replacement_is_signed_without_the_terms_of_an_order_that_is_still_on_its_way`.
