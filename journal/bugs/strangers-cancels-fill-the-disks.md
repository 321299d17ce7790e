# A stranger's cancels fill a group's disks

**Open.** A tester found it with `ledger8-strangers-cancels-stop-a-group`.

**How it showed.** One key with no funds sent cancels of orders that did not exist, to members with small disks. History kept them on top of the retention. At the reserve the group refused orders but went on storing the cancels, until its members stopped.

**Cause.** A member that is short of space admits every request that only takes something back, whoever has signed it. It asks `is_paid_for` only in an overload. No fix was tried.

**Test.** None.
