# Two sweeps of one trader kept each other's funds, and both lost

**Found by** an independent test of other fixes (`ledger-own-sweeps-both-contended-after-1s`).

**How it showed.** A trader with the funds for one sweep sent two, with different homes. Both were `contended` after 1.3 s, and after 5.4 s once [slow sweeps were retried](slow-sweep-given-up-early.md).

**Cause.** A home keeps a sweep's escrow through its retries, and a payer waits for its owner's other sweeps (S1). So every attempt met the same ring.

**Fix.** Part of `Rule::StakedSweeps`. At the end of its wait, a sweep that is behind an older one of that kind is refused for good, as `insufficient_funds`. The older fills on its next attempt.
On links of over 500 ms that refusal misses the deadline. So a sweep that is 2 s old is refused with no second wait, and the payer tells the older one's home to [keep trying](panel-kb19-rival-sweeps-all-lose.md).

**Cost.** The winner may take over 4 s. The younger is refused even if the older later fails, as under rules 3.

**Test.** `market` `sweeps::of_two_sweeps_that_each_hold_funds_which_the_other_needs_the_older_fills`, on links of 5 to 650 ms.

**Not chosen.** Refusing either at once. The other may be one that a broker has already refused (M5), whose funds its owner takes to be free.
