# The audit accused an honest network that had been killed

**Fixed.**

**Found by** reading the audit's limits.

**How it showed.** On the folder of a killed or running network it could say "the audit failed", with a fill that had settled in one group alone.

**Cause.** A peer writes its last history only when it restarts, so the groups' histories end at different moments. Only `--from` allowed for that.

**Fix.** If all that is found would pass on a running network, the audit says "cannot tell", lists it, and says how to get the rest. It still exits 1. Passing such a folder would also pass one from which a group's last commits had been cut. A fill that one group settled and the other aborted fails as before.

**Test.** `a_ragged_cut_passes_only_on_a_live_network` and `a_leg_that_one_group_paid_and_the_other_aborted_fails_on_a_live_network_too`, in the audit's `doctored`.
