# A switch that fired after a stall stopped its markets again

**Fixed.**

**Found by** the simulator, in seed 9001962.

**How it showed.** An owner with offers in two markets set a switch of 10 ms, and its group then stalled for 7 s. The next commit stopped all its orders, and then each market again. The audit said that they were "stopped without cause", and so failed that honest history for good. The seed shows no order that was closed wrongly.

**Cause.** A short switch is armed for the latest time that its turn can come (J7). If it fired at that time, its setting was not forgotten, so the ends that it had in each market still took their turns.

**Fix.** The firing forgets the setting. That changes the rules, so history under rules 6 keeps such stops. There the audit lets a short switch that has fired stop each market once more, until it is set anew.

Accepting them only in the firing's commit would not do. A commit has room for only so many stops (B5), and a fence gives up a millisecond after the firing, so the second stops can come later.

**Tests.** In `market`: `switches::a_switch_that_fires_after_a_stall_stops_no_market_again`, and `old_history::markets_may_be_stopped_again_after_a_firing`, on a history that 0.6.0's ledger wrote. Each fails without its part of the fix.
