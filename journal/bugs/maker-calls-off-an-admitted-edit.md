# A maker could call off an admitted edit

**Found by** an independent test of [760](../760-a-place-for-every-edit.md), which caused it. No release has it.

**How it showed.** A maker sent 257 edits, and then had a second key bid at their price. The last was refused for want of a place, and its old offer stayed, against J7.

**Cause.** An edit that lost its place was refused whole.

**Fix.** It ends its old offer in its turn, and places nothing.

**Test.** `market` `turns::an_edit_that_comes_to_cross_beyond_its_owners_share_of_places_still_ends_its_offer`.
