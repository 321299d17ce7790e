# The page said for good that a filled order might still run

**Found by** an independent test of the clients.

**How it showed.** An answer was lost and its history pruned. The order's line had no Dismiss, and the same order could never be sent again.

**Cause.** `might_run` also stands for "may have run". The page took it for "may yet run" after `not_found`.

**Fix.** It stops asking, says that the order may have run, and tells the trader to check. The same holds after `retry_too_old`.

**Cost.** None.

**Test.** "an order whose answer is no longer kept is not said to be under way, and can be sent anew", in `late.test.js`.
