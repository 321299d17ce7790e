# An edit is told that it lacks funds which have come

**Open.** It was [known from reading](../980-what-the-one-book-still-lacks.md), and [the count of every row](../2020-every-row.md) showed it in the ledger's rig. It needs no fault.

**How it shows.** A trader with no free balance refills an offer by an edit at full size. While that waits for the market's delay, the trader is paid, a lot of the old offer is taken, and the trader edits the order again. The first edit ends the old offer, places nothing, and says `insufficient_funds`.

**Cause.** An edit's entry says how many picks its funds cover, as they stood when it ran (D12). Past that, the book does not place it. Its own group then places it afresh with the funds that it has by now, but not if a later entry already names it. `conclude_edit` then passes on the book's reason.

| Weighed | Why not |
|---|---|
| Place it afresh all the same | The later entry is ahead of it in the stream. So the second edit would find no order, and the first would rest at the price that the trader had left. |
| Say `contended` | That is no truer, since nothing was in its way, and the checker rightly flags it. |

The second was [built as well](../trials/edit-says-contended.patch), for an edit whose funds are there. It passed the ledger's tests, and was withdrawn for that reason.

An edit that its group does place afresh has the turn of that moment. Its size is not known until its old offer's fills have ended, and to hold the line for a fill in doubt would close the market for 10 s.

**Test.** `known_issue_an_edit_that_is_edited_again_lacks_funds_that_have_come` in `market` is expected to fail. With no second edit it is placed, as `one_whose_funds_come_while_it_waits_is_placed` shows.
