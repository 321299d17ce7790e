# An old grant that had run was given `might_run: false`

**Fixed.**

**Found by** an independent test of the clients.

**How it showed.** A grant and a cancel-all were posted again 35 s after they had run. The command line did the like.

**Cause.** `Forgotten` was taken as proof, though history shows only orders and transfers, and only this try. HTTP took `conflict` as proof too.

**Fix.** It is false only for an order or transfer with no client id, in a request that the broker could read. The page stops asking by the error's code.

**Cost.** A program that posts again while `might_run` is true must stop at those two codes.

**Test.** `a_forgotten_action_may_have_run_unless_history_would_show_it`. No test makes a `conflict` over HTTP.
