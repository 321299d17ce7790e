# Offers traded after their switch was due

**Found by** an independent test of the ledger (`ledger-overdue-switches-let-offers-trade`), and one under load (`stress-many-switches-fire-late`).

**How it showed.** 7,000 accounts each had an offer and a switch. Their group was paused while all the switches ran out. An ioc signed 2 s after the last was due bought 1,000 of the offers, and the audit passed.

**Cause.** A commit fires 1,024 switches before its inputs, and only a fired switch made an offer dead. Expiry has the same cap, but there the test of an offer looks at the time. An overdue account could also place orders, and arm again so that the switch never fired.

**Fix.** `Rule::PromptSwitches`. A switch that is due counts as fired in `Purges::is_live`, which claims, best prices and replacements all ask, and book reads wait for it. It fires out of turn before its account's next request, and at once if the account has an order that waits or claims. Another home's sweep is refused as `stopped`. A switch that is set for no time fires in its own action, so a due switch never stands beside a running action. The audit now fails a claim, an escrow or a new setting while a switch is due and unfired.

**Cost.** One look at the earliest switch for each offer that a claim visits. Book reads wait until all overdue switches have fired, at 2,048 a commit.

**Test.** `market` `switches::no_offer_trades_or_is_listed_once_its_switch_is_due` and the two after it, which show the bug under rules 3. `audit` `an_offer_is_claimed_or_a_switch_set_again_though_that_is_due`.

**Not chosen.** Firing them all in one commit. A group may have millions, at three records or more each.
