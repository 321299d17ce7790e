# A renewal that is held back puts off the account's switch

**Fixed.**

**Found by** reading [entry 230](../230-citations-in-place-of-clocks.md).

**How it showed.** A program renews a switch of 10 s, and dies. A broker holds that renewal for 9 s, so the quotes stay for 19 s. The delay is at most the switch's span, and at most the request's validity, 15 s in the libraries.

**Cause.** `CancelAllAfter` names a span, which counts from the commit that runs it.

**Tried.** Counting from the stamp's time. The test below then passed, but 13 of the 83 other ledger tests that were run failed: every switch fired early, by as long as its request had travelled.
A ledger cannot tell a held request from one whose signer's clock is behind. So such a signer's switch would fire after timely renewals, which O8 rules out.

**Fix.** The libraries date an arming, and the ledger counts from that date. See [entry 731](../731-a-switch-counts-from-its-date.md).

**Tests.** `market` `switches::a_dated_renewal_that_is_held_back_puts_off_no_switch` and the next. On real peers, `test_a_renewal_that_a_broker_holds_back_puts_off_no_switch` and `an_arming_is_dated_no_earlier_than_its_call`.

**The rest of its kind.** An arming had no date if it came from `prepare`, had a client id, or was signed with no lease. All now have one: `prepare` gives its broker's bound on the group's time, and a client with no lease its best guess. A caller's own `first_tried` is passed over, since a slow clock would fire the switch early.

Refusing an arming with a client id was weighed, and would have broken programs for nothing. By the proof above no ledger can date an arming itself, so it now refuses one with no date that would put off the switch.

The tests are `switches::nor_does_one_with_a_client_id_and_one_with_no_date_is_refused`, and in `api` `an_arming_is_dated_by_the_groups_time_and_not_by_its_callers`.
