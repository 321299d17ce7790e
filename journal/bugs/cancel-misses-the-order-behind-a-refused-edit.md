# A cancel by client id misses the order behind a refused edit

**Partly fixed.** It came with format 8, and needs no fault. A tester found it with `book8-cancel-misses-order-behind-a-refused-edit`.

**How it showed.** A maker edited a post-only quote, keeping its client id, and cancelled by that id before the edit was answered. The edit would have taken, so the book refused it and kept the old quote. The cancel said that there was nothing to cancel, and the quote then traded. A reduction misses in the same way.

**Cause.** `take_back_named` resolves the id once, to the heir that still waits, and its `End` names only that. The book can [now refuse the heir](post-only-edit-destroys-its-offer.md), and the old offer then gets the id back.

**Fix.** A waiting edit lists the cancels and reductions that found it by a client id. If it is refused, each runs again on the order that then has that id (`trading/following.rs`). That also covers a chain of edits, of which any may be refused.

To end the old offer at once, beside the edit, would save a wait. It was not built: in a chain, nobody knows yet which order will be left.

**Cost.** Such a cancel waits for a second fence and delay, and the offer can fill until its answer.

**What stays.** A cancel, reduction or second edit that gives the refused edit's own id is about that order alone. It is told that this order was refused, or that there is nothing to replace, and the old offer stays. To close another order than the one that was signed would need a new rule in the audit, and was not tried. `known_issue_a_cancel_by_a_refused_edits_own_id_leaves_the_old_offer` shows it.

**Tests.** `a_cancel_follows_its_client_id_past_edits_that_the_book_refuses` and `a_reduction_follows_its_client_id_past_edits_that_the_book_refuses`, in `market`.

A cancel that only waits for its order may now run again. So `only_an_action_that_has_changed_nothing_runs_again` uses a stop in its place.
