# A replacement counted an offer that was only set aside as filled

**Found by** a tester's reading of the code, and shown in a test of the ledger.

**How it showed.** An ioc passed its owner's offer, which was set aside (O6). A replacement of that offer was refused as `already_filled`, with nothing traded.

**Cause.** A replacement takes reserved size off its own, and an offer that is set aside is reserved whole.

**Fix.** Part of `Rule::OwnOffersAside`. The replacement waits for that fill. If the fill settles, there is nothing to replace. If it aborts, the replacement has its true size.

**Cost.** It waits for a round trip, and is refused as `in_doubt` if the fill is appealed.

**Test.** `market` `orders::a_replacement_never_counts_an_offer_that_is_only_set_aside_as_filled`.

**Not chosen.** Leaving that size out of the count. The auditor cannot tell such a reservation from another by its record.
