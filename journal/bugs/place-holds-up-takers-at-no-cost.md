# A replacement that never trades can hold up later takers

**Partly fixed.**

**Found by** reading the rule (J7, J9), and then shown in the ledger's tests.

**How it shows.** A maker sends a cancel-all, and then replaces one of the offers that this ends by an order that crosses. A later ioc waits for the delay. The replacement is then refused, so its owner has paid nothing and can repeat this.

**Cause.** The replacement keeps a place from its arrival (J9), and can still come to nothing. It needs only the funds for the best price's size. By the same rule its place holds cancels of the other half.

**What a fix needs.** Refusing this one form leaves others: an expiry, or a second account that takes the old offer. Entry 248 has a design in which the replacement claims at once, and keeps no place.

**Test.** Expected to fail: `market` `ending_limits::known_issue_a_crossing_replacement_that_never_trades_holds_up_later_takers`.

**Narrowed.** A place whose limit reaches no offer [now holds up nobody](../602-places-have-prices.md), and a fence makes the wait one round trip. One that does cross must hold later takers, or a member could jump it.

**Tried.** [762](../762-waits-that-were-tried.md) has a fix for this form, which a second key gets round. No place can be told from one that will trade until the earlier claims on its old offer have come.

**In format 7** ([1000](../1000-one-matching.md)) a replacement that a stop will end holds nothing. But if a second key takes its old offer, an order that wants what it holds still waits for the market's delay. Tests in `market`: `ending_limits::a_crossing_replacement_that_never_trades_holds_up_no_later_taker`, `endings::a_replacement_that_is_not_placed_keeps_no_offer_from_a_later_order`.

**A charge would not help.** One could put an edit that takes nothing on [the abort budget](../405-a-debt-bars-only-contested-offers.md). But an edit that does take holds later takers just as long, and it is free if it takes its own second key's ask. `one_lot_edits_delay_each_taker_by_one_wait_at_most` shows that hold, and that it lasts one delay at most. An edit that a member can read must be ahead of what comes later, for as long as its end must wait. So the hold is the price of the delay itself.
