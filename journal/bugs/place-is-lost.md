# An order that waited for an end could be left with no place

**Found by** an independent reading of the rules.

**How it showed.** Past 1,024 places in a market, a crossing replacement waited with none, and a later order took its offer. One key could fill them.

**Cause.** A full table was passed over in silence.

**Fix.** Such an order is refused, before anything has changed. One owner has at most 256 places.

**Tests.** In `market`: `turns::a_replacement_has_a_place_or_is_refused_and_one_key_cannot_have_them_all`.

**Left.** A place still lapses after 1.5 s. Letting it last had 4,057 of 9,670 other takers refused ([602](../602-places-have-prices.md)). Expected to fail: `known_issue_a_place_lapses_while_its_order_still_waits`.
