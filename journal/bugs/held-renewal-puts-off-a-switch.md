# A renewal that is held back puts off the account's switch

**Open.**

**Found by** reading [entry 230](../230-citations-in-place-of-clocks.md).

**How it shows.** A program renews a switch of 10 s, and dies. A broker holds that renewal for 9 s, so the quotes stay for 19 s. The delay is at most the switch's span, and at most the request's validity, 15 s in the libraries.

**Cause.** `CancelAllAfter` names a span, which counts from the commit that runs it.

**Tried.** Counting from the stamp's time. The test below then passed, but 13 of the 83 other ledger tests that were run failed: every switch fired early, by as long as its request had travelled.
A ledger cannot tell a held request from one whose signer's clock is behind. So such a signer's switch would fire after timely renewals, which O8 rules out.

**Not built.**

- A shorter validity for renewals only shortens the delay. One that is shorter than a change of broker, or than a broker's 1.8 s hold in an overload, fires the switches of live programs.
- A setting that names a time ends it, as [a session's switch](../530-a-switch-for-one-session.md) shows. For the account's switch that is a new call in every client, which a group of format 5 cannot decode during an upgrade.

**Test.** `known_issue_a_renewal_that_is_held_back_puts_off_the_accounts_switch`.
