# An edit that ended its offer and placed nothing passed for a success

**Fixed.** Found by a tester, with a post-only edit. FIX's wrong words were found with `door7-fix-edit-in-doubt-blames-funds`.

**How it showed.** The command exited with 0, and the maker had no offer. Other clients gave an order that was cancelled, with a reason but no word of the old one. FIX said that the free balance was too small, when a fill was in doubt.

**Cause.** Such an edit is never refused, since it has had an effect. Each client showed it as it does an ioc that finds nothing.

**Fix.** `Facts::unplaced` tells such an answer, and one function words it. The command line exits with 1, the page shows it as failed, FIX has the words in its Text, and the libraries in `unplaced`. The libraries do not raise: an error from an edit has always meant that the old order stays or that the outcome is unknown, and the result has the count that the caller needs.

**Cost.** A script that took such an edit for a success now sees it fail.

**Test.** `an_edit_that_ends_its_order_and_places_nothing_fails_and_says_so`, `an_order_is_new_before_a_replacement_that_places_nothing_which_says_why`, and `test_doubts.py`.
