# The command line took an order with another lifetime for a repeat

**Partly fixed.** A tester found it by reading.

**How it showed.** Under one client id, `--expires-in 10s` was answered as a repeat of `--expires-in 1h`. The order stayed for an hour.

**Cause.** Only the expiry is signed, and it differs at each try. So any expiry was taken to fit.

**Fix.** The first try's expiry, less the lifetime that is typed now, must fall in the two minutes before that try's admit-by time. It costs nothing.

**What is left.** A lifetime that is up to 15 s shorter, or 105 s longer, still passes. Nothing signed says when the first try read the clock, and a slow check of its price can come between that and its signing. To fix the admit-by time at that reading would be exact, but such an order could then be stale before it is sent, and 0.7.0's tries would be called other actions. That was reasoned, and not built.

**Tests.** `a_repeat_gets_the_first_answer_although_the_first_try_has_changed_what_it_names`, and `known_issue_a_slightly_other_lifetime_passes_for_a_repeat`.
