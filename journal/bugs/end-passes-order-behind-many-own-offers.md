# A cancel passes an order that needs over 3.5 s for its owner's offers

**Found by** reading the rule (J7, J9), and then shown in the ledger's tests.

**How it shows.** On links of 150 ms, an ioc behind 4,000 of its owner's offers loses another's offer to a later cancel. Behind 600 it does not. Only the order's owner can bring this about.

**Cause.** A fill sets aside 256 own offers, and each further fill takes round trips. Claims hold an end for 3.5 s at most.

**Fix.** The maker group goes on past own offers within one fill, about 8,000 in a commit (O6). [290](../290-who-may-go-before-a-claim-that-waits.md) has the bound that is left.

**Test.** `market` `ending_limits::no_cancel_passes_an_order_behind_thousands_of_own_offers_on_slow_links`. Expected to fail, with 66,000 offers and two commits a second: `known_issue_a_cancel_passes_an_order_whose_own_offers_outlast_the_hold`.

## Why some order is always passed

These three cannot hold together with "no end passes an earlier order":

1. An end frees its offer within a fixed time, whatever others have ordered (J7).
2. An order is served best offer first (O3).
3. Each offer that it meets gets a record (C1, O6), and a group writes at most some number *W* of those in that time (B2).

Put more than *W* offers before the one that is cancelled, and send an order that reaches it. By 2 and 3 the order has not come to that offer when the time is up. By 1 the offer is then free.
A longer time only raises *W*. With no bound, a trader who keeps adding offers ahead of its own order could keep every maker from cancelling.

**What that does not prove.** For others' offers, 3 is forced, since each is a trade. For the owner's offers it is this ledger's choice.
A book that was also ordered by owner could skip them in one step, and write their records afterwards. That was not built. It would cost every offer an index, and two keys would still have the same effect.

**On real peers**, with the hold cut to 850 ms by the genesis file's timers, an ioc still filled behind 70,000 of its owner's offers. Behind 300,000, between sites, the cancel passed it.
Its first call timed out as `unknown`, and a repeat said that nothing had filled. The cancel said that all was released. The balances and the audit agreed with both.

**Tried.** [762](../762-waits-that-were-tried.md) has a hold with no limit.

**In format 7** ([1000](../1000-one-matching.md)) it is fixed: the order needs no further fills to pass its own offers. Test in `market`: `ending_limits::nor_one_whose_own_offers_take_seconds`.
