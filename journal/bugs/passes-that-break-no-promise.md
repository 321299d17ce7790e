# Five passes that were argued to break no promise

**No bug.**

**Found by** an independent reading of the rules.

Three promises could be at stake. Claims on an offer resolve in the order that its group certifies (the brief, C1). Trades are those of an instant exchange that got each order between its sending and its answer (M). And no member reads an order before its place is fixed (J).

| What happens | Why none is broken | What a change would cost |
|---|---|---|
| [An order that waits for a fill's proceeds](waiting-order-has-no-place.md) is passed | It has made no claim, and counts from when it has its funds. Before that an instant exchange would refuse it. Sealing fixes its place among its group's inputs, and it keeps that. | Any key with nothing could hold places. |
| A replacement comes to cross while its old offer is ending, and is passed | It crossed nothing that its group knew of when it was opened. It counts whole from its old offer's close, which is before its answer. | Every edit of a quote would hold up the other line. |
| [An ioc passes a better order that has no answer yet](ioc-passes-offer-that-claims.md) | The two are concurrent, and the judge explains such races with no exception. The order that was passed stays fillable. | [603](../603-waits-that-cost-too-much.md) has a narrower wait, which failed. |
| A marked quote that crosses is jumped | Its trader asked for it to go unsealed (J8), and no client does so unasked. A post-only order costs as little, and cannot be jumped. | To make it post-only would refuse orders that trade today. |
| A member that has seen an order open lets its own offer lapse, or trades elsewhere | The order's place is fixed by then. The brief lets an offer expire, and promises no order between groups. | An offer would trade after the time that its owner signed. |

**[A second reader](../725-a-second-reading-of-proofs-and-changed-checks.md) agreed only about the last two.** The first three stay open: earlier forms of the promises covered the first two, and an offer is fillable from its receipt.
