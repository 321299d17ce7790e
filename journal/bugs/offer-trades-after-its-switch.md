# An offer traded for a while after its switch was due

**Fixed.** Porting format 6's tests of switches found it ([1000](../1000-one-matching.md)), and a tester's `ledger-overdue-switches-let-offers-trade` showed it on real peers.

**How it showed.** An ioc that was placed just after a maker's switch was due still took the maker's offer. If the group was paused meanwhile, so did [one that was sent 2 s after that](../1450-the-earlier-testers-scripts.md#listed-bugs-and-limits).

**Cause.** A firing was an entry like a cancel-all, and waited for a fence and the market's delay from then on.

**Fix.** The stop carries the switch's time, and is ahead of every order that was escrowed later. [Entry 1700](../1700-a-switch-is-ahead-of-later-orders.md) has the options and the cost. The script's ioc now buys none of 7,000 offers.

**Tests.** `one_book::lapses` in `market`, and the book's random test.
