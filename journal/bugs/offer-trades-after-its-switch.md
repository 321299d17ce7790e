# An offer trades for a while after its switch was due

**Open.**

**Found by** porting format 6's tests of switches ([1000](../1000-one-matching.md)). It is open.

**How it shows.** An ioc that is placed just after a maker's switch was due still takes the maker's offer. If the group is paused meanwhile, so does [one that is sent 2 s after that](../1450-the-earlier-testers-scripts.md#listed-bugs-and-limits).

**Cause.** A firing is an entry like a cancel-all (D13). It waits for one exchange with the market's other group and for the market's delay, and at most 4.5 s. Format 6 began that wait ahead of time. So it kept the time, but [passed earlier orders](lapsed-switch-passes-earlier-order.md), and was late for a switch of under 4.5 s.

**What holds.** The switch's `SwitchDone` lists those trades, and the audit checks that list.

**Tests.** In `market`: `session_switches::an_order_gets_nothing_once_the_firing_has_had_its_delay_and_one_exchange`. Expected to fail: `known_issues::known_issue_an_offer_trades_for_its_markets_delay_after_its_switch_was_due`.
