# A renewal that is held back puts off the account's switch

**Fixed** in Rust, the command line, Python and CCXT.

**Found by** reading [entry 230](../230-citations-in-place-of-clocks.md).

**How it showed.** A program renews a switch of 10 s, and dies. A broker holds that renewal for 9 s, so the quotes stay for 19 s. The delay is at most the switch's span, and at most the request's validity, 15 s in the libraries.

**Cause.** `CancelAllAfter` names a span, which counts from the commit that runs it.

**Tried.** Counting from the stamp's time. The test below then passed, but 13 of the 83 other ledger tests that were run failed: every switch fired early, by as long as its request had travelled.
A ledger cannot tell a held request from one whose signer's clock is behind. So such a signer's switch would fire after timely renewals, which O8 rules out.

**Fix.** The libraries date an arming, and the ledger counts from that date. See [entry 731](../731-a-switch-counts-from-its-date.md).

**Tests.** `market` `switches::a_dated_renewal_that_is_held_back_puts_off_no_switch` and the next. On real peers, `test_a_renewal_that_a_broker_holds_back_puts_off_no_switch` and `an_arming_is_dated_no_earlier_than_its_call`.

**Open for an arming with no date.** The proof above covers one from a program of format 5, or with no lease. One with a client id, or from `prepare`, could be dated, and is not yet. The expected failure is `known_issue_a_renewal_that_is_held_back_puts_off_the_accounts_switch`.
