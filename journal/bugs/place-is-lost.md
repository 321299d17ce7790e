# An order that waited for an end could be left with no place

**Found by** an independent reading of the rules.

**How it showed.** Past 1,024 places in a market, a crossing replacement waited with none, and a later order took its offer. One key could fill them.

**Cause.** A full table was passed over in silence.

**Fix.** Such an order is refused, before anything has changed. One owner has at most 256 places.

**Tests.** In `market`: `turns::a_replacement_has_a_place_or_is_refused_and_one_key_cannot_have_them_all`.

**Two more forms.** A place lapsed after 1.5 s, and a replacement that came to cross only later had none. [760](../760-a-place-for-every-edit.md) mends both. The tests are `a_place_lasts_for_as_long_as_its_order_waits`, `a_replacement_that_comes_to_cross_has_a_place` and the one after it.

**Left.** An edit that is admitted while the other group is out of reach has no place. `known_issue_an_edit_that_comes_while_the_other_group_is_out_of_reach_has_no_place` is expected to fail.

**Still open.** A second reading noted that a later order still goes first once the place has held it up for long. The edit is now told so, but has lost its turn. `known_issue_a_place_is_lost_to_an_order_that_it_holds_up` is expected to fail.

**In format 7** ([1000](../1000-one-matching.md)) a replacement holds the offers that it would take, for as long as it waits. One that comes while the other group is out of reach still holds nothing, and keeps its expected failure. Test in `market`: `turns::a_replacement_keeps_its_offer_behind_an_order_of_many_fills`.

**Since fixed.** An edit that came while its book was down now holds when that comes up. It does so in its turn: after the crosses from before its date, and ahead of later ones ([1200](../1200-one-rule-for-crosses.md)). Holding at once would have passed earlier saved bids, and holding after all crosses would have lost to later asks. Tests: `turns::an_edit_that_comes_while_the_other_group_is_out_of_reach_holds_from_the_healing`, and in `book` `an_edit_from_an_outage_holds_in_its_turn_*`.
