# A cancel by client id misses the order behind a refused edit

**Fixed.** It came with format 8, and needs no fault. A tester found it with `book8-cancel-misses-order-behind-a-refused-edit`.

**How it showed.** A maker edited a post-only quote, keeping its client id, and cancelled by that id before the edit was answered. The edit would have taken, so the book refused it and kept the old quote. The cancel said that there was nothing to cancel, and the quote then traded. A reduction misses in the same way.

**Cause.** `take_back_named` resolves the id once, to the heir that still waits, and its `End` names only that. The book can [now refuse the heir](post-only-edit-destroys-its-offer.md), and the old offer then gets the id back.

**Fix.** A waiting edit lists the cancels and reductions that found it by a client id. If it is refused, each runs again on the order that then has that id (`trading/following.rs`). That also covers a chain of edits, of which any may be refused.

To end the old offer at once, beside the edit, would save a wait. It was not built: in a chain, nobody knows yet which order will be left.

**Cost.** Such a cancel waits for a second fence and delay, and the offer can fill until its answer.

**By the edit's own id.** Such a cancel or reduction was told that there was nothing to cancel, and the old offer stayed. To close the old offer for it was weighed, but every released client and proof takes the close of another order than the signed one for a lie. So the ledger files the refused edit as it does [a retry](cancel-of-a-retrys-id.md), and answers with the id to name instead. The libraries go on to that, also for an edit, at the cost of a second request. That holds for a day, so a cancel of a refused edit's id ends the old offer even if it is sent long afterwards.

**A second edit.** A tester's `record9-edit-is-told-an-open-order-is-gone` edited the old quote again, keeping its client id, while a post-only edit had that id. It was refused at once as `nothing_to_replace`, though the book then kept the quote. It now waits until the first has been ruled on.

**Tests.** `a_cancel_follows_its_client_id_past_edits_that_the_book_refuses` and `a_reduction_follows_its_client_id_past_edits_that_the_book_refuses`, in `market`, and the two tests after those.

A cancel that only waits for its order may now run again. So `only_an_action_that_has_changed_nothing_runs_again` uses a stop in its place.
