# The one book's gate, its upgrade, and the old bugs of priority

**The problem.** [980](980-what-the-one-book-still-lacks.md) left the gate of [the design](940-one-book-with-one-keeper.md) partly run, and one simulator seed untraced. Everything here ran on four cores of a machine whose load was between 60 and 330, so no wait means anything.

## Races

| Code | Fresh races | Unexplained |
|---|---|---|
| `84e64642` | 38,000 from seed 7,000,000 | None |
| With [1200](1200-one-rule-for-crosses.md)'s rule for crosses, and the fix below | 100,000 from seed 8,000,000 | One, 8000205 |

None was skipped. About 1.1% need the exception for an edit, and 1.4% that for a delay's own offer.

- In the race that 980 left, [the book was wrong](bugs/waiter-is-both-before-and-after.md).
- In 8000205 the judge was. It still cleared a cross by the best bid and ask, and D16 now goes by turns. Its rule was replaced, and not added to. That seed then passes. The other races of that run were judged by the old rule.

## Simulator seeds

About 4,500 fresh seeds from 23,000,000 ran at `84e64642`, with liars, handovers and forging groups. Five failed, for three causes, and all are fixed: [a market's last fill](bugs/last-fill-puts-the-successor-down.md), [an edit's count](bugs/edit-counts-picks-that-came-back.md) and [a false alarm of the audit](bugs/audit-fails-a-claim-that-takes-no-grant.md). Seed 21000072 was [the simulator's own fault](bugs/sim-spends-proceeds-twice.md). One failure in a thousand seeds says that a longer run would find more.

## The upgrade

Release 0.6.0 replayed 2,000,000 offers of 1.2 million traders into 4 groups of real peers. It was sending 500 actions a second when all 16 were staged to `84e64642`.

| Check | Result |
|---|---|
| Ids and ranks | The audit passes, over 2.65 million records. It demands that each live offer enters its book in order of receipt. It took 21 s and 3 GB. |
| Receipts | Of 433 sampled orders, all 400 open ones have the same receipt and size. The rest had closed, and were forgotten by the end. |
| Trading | An ioc took the whole best level on each side of all 5 markets, in 97 trades. The old replayer's later orders seem all to have been refused, as the changelog says that they are. |
| Memory of one member | 153 to 265 MB before, and 347 to 757 MB after. The most is in a keeper, which now also holds its senders' bids. |
| The pause | 98 s. The ledgers ended after 3.2 to 3.8 s, and were signed after 7 to 10.5 s. |

The pause is that of 16 peers on about one core's worth. In the largest group 71 s of it went to `harbourline-format-6`, which replays the log in order to export again. That is the part to time on a quiet machine.

## The old bugs

All the tests are in `market`, and pass unless they are called expected failures. Scripts ran once on real peers.

| Was | Now | Test | Script |
|---|---|---|---|
| O1: a gtc acts in parts | Gone | The races | `known-new-order-passes-large-arriving-order` passes |
| O2: an ioc passes an order with no answer | Gone | `turns::no_ioc_passes_a_slightly_better_*` | `outside-ioc-passes-best-offer` passes |
| O3: an order passes size that comes back | **Stays,** as the design says | Two expected failures in `turns` | |
| O4: an edit loses its place | Gone, in a cut by [1201](1201-the-checkers-rare-failures.md) | `turns::a_replacement_keeps_its_offer_*` | |
| O5: an order falls between an offer and its edit | Gone | The races | `known5-k2-*` passes |
| O6: a match has 64 offers | The limit is gone. **One script shows a bid out of turn after a cut.** | `turns::a_match_gives_an_offer_to_the_first_*` | `record-kb11-*` and `known-new-order-passes-cross-after-heal` pass. `panel-crossed-book-*` fails: see below. |
| O7: an offer that gives way | Gone | `turns::no_order_passes_a_post_only_one_*` | |
| O8: an edit goes before a waiter | Gone | `overtaking::no_replacement_goes_before_an_ioc_*` | |
| O9: a turn is lost behind a post-only order | Gone | `turns::no_order_passes_one_that_follows_*` | |
| O10: a cancel passes a slow order | Gone | `ending_limits::nor_one_whose_own_offers_take_seconds` | `known-cancel-passes-order-behind-own-offers` passes |
| D1: edits are `contended` | Gone in the ledger | `jams::nor_have_those_of_several_keys_*` | `makers-edit` was not run. It needs five quiet cores. |
| D2: a trader holds up a side | Small offers no longer do. **A second key's edit still can,** for the market's delay. | `overtaking::two_keys_that_trade_*` | `known-failing-replacements-*` passes |
| D3: a cut of 1.5 s has takers refused | **Stays** | An expected failure in `jams` | `known-late-stream-*` fails in its set-up, with its control too: the ioc is `group_unreachable` |
| S3: refusals after a surge | Gone in the ledger. **Not shown on peers.** | `jams::and_on_the_slowest` | `stress5-market-stays-contended-*` failed with seed 255040, on starved cores: 69% and 40% unserved, 10 and 15 s after. No other seed ran. |
| S8: a gtc that crosses nothing is frozen | Gone | `crosses::a_gtc_that_crosses_nothing_*` | `record-kb16-*` still fails, as it must for an open fill |
| V2: a cancel passed a fok after a cut | Not tried. It was seen once in 262,000 actions. | | |

In `panel-crossed-book-clears-64-at-a-time` a bid is answered as saved, in a cut of about 3.5 s that the keeper has not noticed. Post-only asks are sent after that answer. At the healing the bid takes them, where they should have closed, and a plain ask behind them loses its trade. The book is not left crossed, though the script says so. All four runs failed, and the two that printed the book showed that. It was not traced.

## Two weaker checks

- The audit excused a refused pick of any bid that had ever been reduced. It now does so only if the book still had the larger size. `doctored::a_sender_keeps_an_open_bid_from_its_pick` forges that, and passed the audit before.
- No test had a proof omit a claim *after* the trade that filled its offer, since the book no longer writes one. `verify`'s `omissions` now forges it. The check was sound.

## Not done

A failing sweep can still cost a seller its trade, and an over-faulted sender can still end an ask. Both keep their expected failures.
