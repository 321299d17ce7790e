# A maker skipped the cancel delay by trading with itself

**Found by** an independent test of the ledger (`ledger-self-trade-skips-cancel-delay`).

**How it showed.** With a delay of 1,000 ms, a take of one lot of one's own offer cancelled all of it in 30 ms.

**Cause.** The delay knew only cancels, replacements and stops. A claim closes its owner's offers too.

**Fix.** `Rule::DelayedSelfTrades`. A claim that would only close its owner's offers waits in the maker group until the delay has passed since its fill opened there. It holds nothing meanwhile, and is then planned anew.

**Cost.** Such an order is answered later by the delay. A match does not wait, since it holds other traders' offers.

**Open in format 4.** An order that passes its owner's offer and trades with someone else still ends that offer at once. It wins no race against an order that its owner has seen open: it must go through the same paying group, and so arrives behind it.
Such an order is served at once or it is not, and its owner's offer then ends at once, later or never. That leaves these ways, and each breaks a promise to traders who do not cheat:

| Way | What it breaks |
|---|---|
| Such a claim waits too (built, and undone) | [Later claims pass it](core-later-claim-passes-a-claim-that-meets-an-own-offer.md) |
| It waits with the others' offers reserved | Its owner can hold the book for the delay, and then back out by a stop |
| It is served, and the own offer closes later | Its answer must list an offer that may still fill, or omit one that it has ended |
| It is served, and a second fill with no trades closes the own offer after the delay | A filled order's answer waits for that fill. If a partition aborts it, the quote is left live and the answer cannot say so |
| It is served, and the own offer stays (built, and dropped) | Programs that rely on O6 are left with a live quote. The three expected failures passed, but a later ioc traded with the offer that the order should have ended, and the audit failed the history for passing a better offer |

**Test.** `market` `delays::a_maker_cannot_skip_the_delay_by_trading_with_itself_alone`. `known_issue_an_ioc_that_trades_with_another_ends_its_owners_offer_at_once` was expected to fail, as are the same for a fok and a gtc.

**Fixed in format 5.** The order is served, and [its owner's offer closes later](../247-an-offer-that-gives-way.md). Its answer does list an offer that may still fill, as the manual says. The three expected failures pass.
