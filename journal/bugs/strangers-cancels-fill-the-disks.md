# A stranger's cancels fill a group's disks

**Fixed,** and later [for keys with funds](funded-cancels-use-up-a-reserve.md) too. A tester found it with `ledger8-strangers-cancels-stop-a-group`.

**How it showed.** One key with no funds sent cancels of orders that did not exist, to members with small disks. History kept them on top of the retention. At the reserve the group refused orders but went on storing the cancels, until its members stopped.

**Cause.** A member that is short of space admits every request that only takes something back, whoever has signed it. It asks `is_paid_for` only in an overload.

**Fix.** Once a member has used half its reserve, the group admits only the requests of owners with funds ([1820](../1820-what-a-flood-may-cost.md)).

**What it costs.** Meanwhile an owner with nothing in that asset cannot revoke a key there, or renew a switch. A cancel that comes while a large commit runs is told `overloaded`, and is sent again, since its funds cannot be looked up.

**Test.** `the_last_half_of_a_reserve_is_spent_on_no_bid_and_no_strangers_cancel`.
