# A switch fired though its own request had disarmed it

**Found by** an independent test of [the fix that keeps two settings in turn](ledger-delayed-switch-undoes-later-setting.md) (`pfix-disarming-waits-behind-a-cancel`).

**How it showed.** One request armed the switch for 100 ms, cancelled an offer and disarmed it, in a market that delays cancels by 300 ms. Another offer was closed in 3 to 9 of 12 tries.

**Cause.** The disarming waited for the arming at the end of the request's line, and so behind the cancel, whose delay is longer.

**Fix.** A setting that need not keep its turn otherwise goes right behind the one that it undoes. Rules 4. It costs nothing.

**Test.** `market` `delays::a_setting_of_the_switch_waits_for_no_cancel_between_it_and_the_earlier_one`.
