# A switch that fires after a stall stops its markets again

**Open.** The audit of an honest history then fails.

**Found by** the simulator, in seed 9001962.

**How it showed.** An owner with offers in two markets set a switch of 10 ms, and its group then stalled for 7 s. The next commit stopped all its orders, and then each market again. The audit said that they were "stopped without cause". The seed shows no order that was closed wrongly.

**Cause.** A short switch is armed for the latest time that its turn can come (J7). If it fires at that time, its setting is not forgotten, so the ends that it has in each market still take their turns.

**Fix.** Not made, since it changes the ledger's rules. [One line](../trials/fired-switch-forgets-its-setting.patch) forgets the setting at the firing. With it the test's history passes the audit, and the ledger's 49 other tests of switches pass.

**Test.** In `market`, the expected failure `known_issue_a_switch_that_fires_after_a_stall_stops_a_market_again`.
