# After an upgrade from format 2, a maker's balances were seldom whole

**Found by** an independent test of earlier tests' leads (`lead-upgrade-leaves-balances-never-whole`).

**How it showed.** Format 2 was stopped while sweeps over three groups were certified and not yet settled. Their maker's tallies never cancelled out again, so a read beside its trades said `whole: false`. The balances were right.

**Cause.** Rules 3 add shares to a maker's tallies at the certificate, which settling and the other groups' shares cancel (S4). Rules 2 added none, so a fill that spans the change leaves a rest.
Clients accepted a rest only if no tally had moved between two rounds, and those of a busy maker always move.

**Fix.** Clients compare sums. A read waits for every fill that an earlier round showed anywhere, so no fill is half in two rounds. Two rounds with one sum therefore both have only the lasting rest.

**Cost.** Such an account needs two whole rounds out of four, where others need one.

**Tried, and left.** The ledger cannot remove the rest. Rules 3 must replay as released, and nothing in a fill says which rules opened it. Setting all tallies to zero under rules 4 would spoil them for every fill that is under way at that upgrade.

**Test.** `verify` `an_account_whose_tallies_leave_a_rest_is_whole_while_it_trades`, and `market` `waiting::the_rest_that_an_upgrade_from_rules_2_leaves_in_tallies_comes_back_only_when_they_are_whole`.

**The rest is no bug.** It could break the promise that balances are right, or that those called whole show no fill by halves (S4). A tally holds no funds, and a rest can only make a client read once more or say `whole: false`.
