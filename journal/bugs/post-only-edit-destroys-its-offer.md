# A post-only edit that would take ended its old offer

**Fixed.** A reading of the changelog found it. Release 0.6.0 refused such an edit.

**How it showed.** A maker whose new price crossed lost its quote, and the command exited 0.

**Cause.** The book ended the old offer before it looked at the new order.

**Fix.** It looks first, and refuses. A sender that gives such an edit up has ended the old bid by itself (D18), so it now sends an end for that as well as for the new order. That costs one more entry for each edit that is given up. A cancel of the refused edit's id does not end the old offer.

**Test.** `a_post_only_edit_that_would_take_is_refused_and_its_old_offer_stays` and `a_post_only_edit_that_its_sender_has_given_up_leaves_no_bid_in_the_book` in `market`.
