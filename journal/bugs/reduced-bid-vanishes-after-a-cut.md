# A bid that was reduced in a cut was closed at the healing

**Fixed.** The script `record7-reduced-bid-vanishes-after-a-cut` found it.

**How it showed.** In a cut a sale picked 5 lots of a bid for 10, and failed. The bid's group confirmed a reduction to 3 alone. After the healing the bid was closed as `contended`, with nothing filled.

**Cause.** The book ends an order whose picks cover its new size, and counted picks that the sender was about to refuse.

**Fix.** While the book is down, only a bid's settled picks count for that (D11).

**Test.** `healings::a_bid_that_its_group_has_reduced_alone_stays_though_a_sale_had_picked_more_than_that` in `market`.
