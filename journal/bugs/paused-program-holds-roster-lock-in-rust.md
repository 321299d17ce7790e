# A paused program hung the Rust clients of its folder

**Fixed.**

**Found by** an independent test of the clients.

**How it showed.** `balances` was paused while it held the roster file's lock. `orders` and `cancel` in the same folder never ended.

**Cause.** `save_dated` waited for the lock with no limit, on the client's one thread.

**Fix.** It waits 250 ms, and then writes without the lock. Every writer checks, just before its rename, that the file is as it read it, and otherwise merges again.

**Options.** Skipping the save would let a caller act on a handover that the next start has forgotten, for as long as the pause lasted.

**Cost.** Beside a paused holder, each save takes 250 ms longer. A holder that is paused between its check and its rename puts its own roster back when it resumes. That has its own older date, so the next program renews it in time.

**Test.** `link` `a_program_that_is_paused_in_its_turn_keeps_no_other_from_saving`.
