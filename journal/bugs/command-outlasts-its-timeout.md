# `buy` waited three times for a stalled group

**Fixed.**

**Found by** a tester, with `clients9-command-outlasts-its-timeout`.

**How it showed.** It ended after 22 s, or after 9 s with `--timeout 3s`.

**Cause.** The market's look-up, the price check and the question about the client id each waited for the paying group in turn.

**Fix.** `buy` and `sell` wait for that group once, beside the look-up. They now end after 9.0 and 3.0 s.

**Cost.** One more read, at the same time as the look-up.

**Test.** `an_order_whose_own_group_is_stalled_gets_no_further_than_that`.
