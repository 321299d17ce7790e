# An expired edit showed in a book, and a cancel missed an edit's old market

**Fixed.** A second reader of a tester's checker found both.

| How it showed | Cause | Fix |
|---|---|---|
| After a pause, a read of the book listed a bid's edit that had expired on its way back. | Expired offers leave the depth in the order of their times, and that had passed its time. | It leaves the depth as it gets its row. |
| A cancel by client id that named the old market got `unknown_client_id`, while an edit into another market waited and the old offer could trade. | Only the edit's market was compared. | The old offer's counts too. |

Neither costs anything.

**Tests.** In `market`: `an_edit_that_has_expired_on_its_way_back_is_in_no_read` and `a_cancel_by_client_id_finds_an_offer_in_the_market_that_an_edit_is_leaving`.
