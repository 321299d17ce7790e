# Python's `CutOff` comes late if its group ran for a moment

**Found by** an independent check of clients' records (`python-cutoff-comes-late`).

**How it shows.** An order's group is paused for 18 s, but for 0.3 s in the middle. A client with two brokers hears nothing until the group is back. With one unbroken pause, `CutOff` comes after 8 s.
With 16 brokers and two groups that flapped, it took up to 12.5 s. No answer is wrong.

**Cause.** A broker that has lately heard the group ends its wait with `timeout`. `Causes.until_cut_off` waits for as long as that is any broker's last word, and that broker is then only asked for the fate, so its word is not renewed.

**Fix.** A `timeout` counts for 2 s, and for 2 s more each time that broker brings a fresh read of the group. At first one such read counted for good, so a group that stopped again just after it delayed the cause by 7 s.

**Test.** Python's `test_one_brokers_old_timeout_does_not_hold_back_the_cause`, and `test_a_broker_outweighs_one_that_cannot_reach_the_group_for_as_long_as_it_can`.
