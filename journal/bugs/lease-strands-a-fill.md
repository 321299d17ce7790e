# The end of one group's lease left a partner's fills in doubt

**Found by** reading T8, and shown on real peers.

**How it showed.** Two groups of four reach only each other. The maker group's lease ends first, since it first started 44 s earlier. A buy is then not answered, and its funds stay locked
for as long as the other groups are away. Before T8 the two needed no panel (F9).

**Cause.** Only the group whose lease was ending stopped opening fills. Its partner, whose lease may be over four minutes later, went on opening them, and those Opens were dropped.

**Fix and cost.** A group warns those that answer it of the lease's end, every 0.4 s, and they open no fill with it for 2 s (T8). A sound network sends no warning.
After a partition, such a pair may trade up to 2 s later.

**Test.** `peer` `no_fill_opens_toward_a_group_whose_lease_on_the_home_has_ended`.

**Still open, by reading only, with no test.** A group that restarts with no lease on the small side opens fills for its first 2 s. Those stay in doubt until it reaches half of the groups.

Refusing those fills would refuse takers after every long stop. Holding their orders would need a wait that keeps all owners' orders in sequence, which the ledger lacks.
