# A waiting edit cost the bids of an outage their turn

**Fixed.** The script `record7-waiting-edit-costs-saved-bids-their-turn` found it.

**How it showed.** The book's group stalled while a stranger's edit of a bid waited. A bid at 120 was answered, and a later sale at 80 then got 80.

**Cause.** No bid counts as earlier than the last that has run (D16). The book noted when the edit *ran*, which was after the stall.

**Fix.** It notes when the edit came.

**Test.** `a_bid_that_has_waited_through_a_stall_costs_no_saved_bid_its_turn` in `book`.
