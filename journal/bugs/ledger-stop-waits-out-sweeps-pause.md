# A cancel-all waited out a beaten sweep's pause

**Found by** an independent test of the ledger's fixes (`ledger-stop-waits-out-sweeps-pause`). It came with the fix for [KB19](panel-kb19-rival-sweeps-all-lose.md), so no release had it.

**How it showed.** On links of 450 ms, a cancel-all took 3 s while its owner's sweep paused after losing to a rival. Format 3 takes 0.35 s. The sweep never traded.

**Cause.** An order that is in no fill noticed a stop or a cancel only when it next tried, unless it was a sweep in line. A beaten sweep stays away until 4.5 s after its escrow.
For the same reason, a cancel of an ioc that waited for its turn (B2) waited for all the fills of its trader's earlier ones. Format 3 has that too.

**Fix.** Part of `Rule::RivalsYield`. The commit that stops or cancels an order which is in no fill ends it, whatever it waits for. That replaces the waking of sweeps in line.

**Cost.** None known.

**Test.** `market` `contests::no_cancel_waits_out_the_pause_of_a_beaten_sweep` and `a_cancel_of_an_ioc_does_not_wait_for_its_traders_earlier_one`.
