# An action that lacked only its bond was told `insufficient_funds`

**Found by** a test of the command line, for grants, and then by reading, for orders and transfers.

**How it showed.** Past a group's free room, an order or transfer that had its own amount but not its bond got `bond_needed` in a quiet group, and `insufficient_funds` while others traded.
An order whose client id took a bond got `insufficient_funds` in both.

**Cause.** An action that is short waits for undecided fills (S1), and the wait did not know what it had been short of. A client id's bond is posted first, so it was the order that then seemed short.

**Fix.** Part of `Rule::AwaitedBonds`. The ledger notes how much the running action lacks besides bonds. If that is nothing, or no more than the bond that it has posted, the reason is `bond_needed`. This replaces a special case for grants.

**Cost.** None.

**Test.** `market` `room::an_order_or_transfer_is_told_whether_it_lacks_its_funds_or_only_its_bond` and `a_grant_that_lacks_its_bond_is_told_so_while_others_trade`.
