# A deposit to the reserve reads as a withdrawal

**Fixed.**

**Found by** running a brokerage on format 6.

**How it showed.** A customer gave the reserve's address as its own, and the teller credited a deposit to it. That succeeded, and the reserve's statement gained a positive `transfer` row, which the guide says to pay out.

**Cause.** A transfer to oneself is allowed, and shows as a debit and a credit. For a reserve, every credit means a withdrawal.

**Fix.** The ledger refuses a reserve's transfer to itself as `unusable_account`, so no client can make one. The command line says why before it signs, which also covers a group of format 6. The guide's rule leaves out such rows in older history. Other accounts' transfers to themselves mislead nobody, and stay.

**Test.** `a_reserve_takes_no_deposit_from_itself`.
