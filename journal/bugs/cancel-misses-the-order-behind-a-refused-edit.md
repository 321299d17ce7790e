# A cancel by client id misses the order behind a refused edit

**Open.** It came with format 8, and needs no fault. A tester found it with `book8-cancel-misses-order-behind-a-refused-edit`.

**How it showed.** A maker edited a post-only quote, keeping its client id, and cancelled by that id before the edit was answered. The edit would have taken, so the book refused it and kept the old quote. The cancel said that there was nothing to cancel, and the quote then traded. A reduction misses in the same way.

**Cause.** `take_back_named` resolves the id once, to the heir that still waits, and its `End` names only that. The book can [now refuse the heir](post-only-edit-destroys-its-offer.md), and the old offer then gets the id back. No fix was tried.

**Test.** `known_issue_a_cancel_behind_an_edit_that_its_book_refuses_misses_the_old_offer`, in `market`.
