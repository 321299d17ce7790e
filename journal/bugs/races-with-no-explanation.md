# Three races had no explanation

**Fixed.**

**Found by** the ledger's search for an instant exchange ([601](../601-pairing-by-escrow.md)).

| Seeds | How it showed | Cause | Fix |
|---|---|---|---|
| 309540, 213491 | A gtc traded at its own limit, or after a post-only order had rested across the book. | A claim passed a later offer that a match held. A post-only replacement rested across an offer that its group knew of. | A claim waits for any better offer in a match. Such a replacement asks first. |
| 207093 | A post-only order was refused for a bid that an older, answered ask was about to take. | The other half's best price was believed while the book was crossed. New orders also rested unasked behind a place. | It waits for the match, and asks again. A place makes a market busy (M9). |

**Cost.** A post-only order that seems to cross a crossed book waits up to 2 s.

**Tests.** In `market` `instant`: `no_gtc_rests_across_a_later_offer_that_a_match_held_when_it_was_served` and `no_post_only_order_is_refused_for_an_offer_that_older_orders_will_take`.
