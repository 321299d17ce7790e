# A cancelled edit still traded after a short pause

**Fixed**, before its release.

**Found by** an independent test of [the fixes for taking back](../620-ends-that-come-before-their-order.md), on real peers.

**How it showed.** The partner paused for 0.8 s, and an edit then sold 9, though it was cancelled at once.

**Cause.** The cancel's turn needed the partner's answer too, so it had not come when the edit was placed.

**Fix.** A cancel or reduction that is 250 ms past its delay has its turn when the edit is placed.

**Test.** `reductions::an_edit_whose_fence_is_answered_late_takes_no_more_than_its_reduction_leaves`.
