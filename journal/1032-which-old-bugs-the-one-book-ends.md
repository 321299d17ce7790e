# Which of the old matching's bugs are gone, seen from outside

These are the testers' own scripts, unchanged, on real peers. The machine was shared, with about 60 runnable threads on 32 cores, so waits are only indicative.

## Under load

At `26d38a6c`, in the `quick` profile.

**Makers who edit their quotes**, at 90% of capacity between sites: no taker and no edit failed, in one run. Takers' p99 was 1,677 ms. With two half books up to 30% failed.

**A surge of three times the load for 12 s**, on round trips of 160 ms. The table has the share of takers that were not served in each 5 s after it. The script allows 1% from 10 s on.

| Seed | 0 to 5 s | To 10 s | To 15 s | To 20 s |
|---|---|---|---|---|
| 255040, three runs | 38, 62, 70% | 30, 0, 3% | 0 | 0 |
| 910001, 910002, 910003, 910005 | 23 to 66% | 0 to 44% | 0 | 0 |
| **910004, which failed** | 68% | 30% | **11%** | 0 |
| 910004, twice more, to see the reasons | 59, 39% | 26, 43% | 0 | 0 |
| 255040 on the baseline `d6cc0508`, which failed | 31% | 7% | 19% | 0 |

In the two runs that printed their reasons nobody was `contended`, so the old cause is gone. But the market now fails in another way, and one run of ten missed the promise's 10 s. For seconds on end about 70% of that script's orders were refused as `group_unreachable`, during the surge and for up to 10 s after it. We read that as the book being down (D17): an overloaded group answers a question after more than 2 s. It was not traced.

Fills fell from 2,300 a second before the surge to between 535 and 780 for five seconds around its end. The baseline made none for four seconds. So this is no worse, but it is an open fault of overload.

## Single races

At `f1b2b451`, before the book's mending, in the dev profile, once each.

| Script | Bug | Result |
|---|---|---|
| `known5-k2-ioc-falls-between-*` | An ioc falls between an offer and its replacement | Gone |
| `outside-ioc-passes-best-offer` | An ioc passes a better order that has no answer | Gone: 0 of 159 |
| `known-cancel-passes-order-behind-own-offers` | A cancel passes a slow order | Gone: 0 of 5 |
| `known5-k3-lapsed-switch-*` | A switch passes an earlier order | Gone |
| `known-new-order-passes-*` (two), `record-kb11-*`, `known-failing-replacements-*`, `known-aborted-replacement-*`, `known-post-only-blames-*`, `record-kb3-*`, `record5-expired-*` (two), `panel-kb19-*`, `outside-edit-calls-*`, `ledger5-edit-spends-*`, `ledger5-second-edit-*` | Fixed earlier | Still pass |
| `known5-k4-*`, `known5-k34-*`, `record-kb16-*` | An order that waits for proceeds is passed; refusals just after a healing; a cut-off group keeps its locks | Remain, as the design says |
| `ledger-self-trade-skips-*`, `known-self-trade-with-another-*` | A self-trade skips the delay | Failed: 44 ms, with a delay of 1,000. Both pass at `158a760b`. |
| `ledger5-reduction-lets-order-trade-on` | A reduction does not stop a large order | Fails. The book runs each order whole, as the changelog says. |
| `panel-crossed-book-clears-*` | A cross clears slowly | Fails on its own assumption, by our reading. It waits for the ask at 60,050 to trade, but the bid reached the book last and took better ones. |
| `known-late-stream-gives-a-last-look` | A cancel passes an order in a cut | Cannot tell. Its set-up places a bid during the cut, which now takes 2 s, so its ioc is refused. |

The other bugs of priority have no script, and only tests in the ledger: a gtc that acts in parts, a lost place, a match of 64, an offer that gives way, an order behind a post-only one, refused edits, a line that is held up, and a short cut. [The checker](1030-checking-the-one-book-from-outside.md) now judges every pick, wait and `contended`, but has no scene that aims at them. `record5-check --strict` was not run.
