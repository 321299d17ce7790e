# After a partition, a fill's end reached its client 2 s late

**Found by** the drill `a_cut_off_group_slows_no_other_trade_and_its_backlog_soon_clears`, on one seed in four.

**Cause.** The client's question was answered just after the healing, as in doubt. The fill ended 20 ms later, when no watch was left to bring the answer. The client asked again after its longest gap.

**Fix.** The Rust client asks again half a second after it first hears that a fill is in doubt.
