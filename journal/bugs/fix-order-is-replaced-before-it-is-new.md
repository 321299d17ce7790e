# A FIX order was Replaced before it was New

**Fixed.** Found by a tester, on real peers, with `door8-fix-order-is-replaced-before-it-is-new`.

**How it showed.** A crossing order and its replacement were sent just as the groups were parted. The session got Replaced and Canceled, and never New.

**Cause.** Each report of a fill or change first reported New, but for that of a change which places nothing.

**Fix.** That does so too. The manual's row for a reduction that fills have used up still described a reject, which `door7-fix-used-up-reduction-gets-no-reject` found. It now says what the gateway does, as the text below it did.

**Cost.** None.

**Test.** `an_order_is_new_before_a_replacement_that_places_nothing_which_says_why`.
