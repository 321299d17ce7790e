# A cancel passes an order that needs over 3.5 s for its owner's offers

**Found by** reading the rule (J7, J9), and then shown in the ledger's tests.

**How it shows.** On links of 150 ms, an ioc behind 4,000 of its owner's offers loses another's offer to a later cancel. Behind 600 it does not. Only the order's owner can bring this about.

**Cause.** A fill sets aside 256 own offers, and each further fill takes round trips. Claims hold an end for 3.5 s at most.

**Fix.** The maker group goes on past own offers within one fill, about 8,000 in a commit (O6). [290](../290-who-may-go-before-a-claim-that-waits.md) has the bound that is left.

**Test.** `market` `ending_limits::no_cancel_passes_an_order_behind_thousands_of_own_offers_on_slow_links`. Expected to fail, with 66,000 offers and two commits a second: `known_issue_a_cancel_passes_an_order_whose_own_offers_outlast_the_hold`.
