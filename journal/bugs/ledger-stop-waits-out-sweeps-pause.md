# A cancel-all waits out a beaten sweep's pause

**It is open.** It came with the fix for [KB19](panel-kb19-rival-sweeps-all-lose.md), which stays, since sweeps that all lose are worse.

**Found by** an independent test of the ledger's fixes (`ledger-stop-waits-out-sweeps-pause`).

**How it shows.** On links of 450 ms, a cancel-all took 3 s while its owner's sweep paused after losing to a rival. Format 3 takes 0.35 s. The sweep never trades.

**Cause.** A beaten sweep stays away until 4.5 s after its escrow, and notices a stop only when that timer fires.

**A way to fix it.** End a pausing sweep when the stop runs. Its `Timer::Retry` must be cleared with it, since `attempt` takes the order to exist, and the taker does not hold that timer's time. Not tried yet.

**Test.** `market` `contests::known_issue_a_cancel_all_waits_for_a_beaten_sweep_that_is_in_no_fill`, which is expected to fail.
