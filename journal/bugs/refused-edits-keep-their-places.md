# Refused edits kept their places

**Found by** an independent test of [760](../760-a-place-for-every-edit.md), which caused it. No release has it.

**How it showed.** After 28,800 edits that were refused as `nothing_to_replace`, a bid reached their price, and a lone ioc was refused as `contended`.

**Cause.** Only an edit that had closed its old offer gave up an idle place.

**Fix.** One that is refused does too.

**Test.** `market` `turns::an_edit_that_is_refused_in_its_turn_leaves_no_place`.
