# CCXT rounded by a delisted market's steps

**Found by** an independent test of the clients.

**How it showed.** After a market got finer steps, an edit to 1.9 at 60,010 rested as 1 at 61,000. Reductions and new orders were cut too.

**Cause.** CCXT rounded, and then named the market by its symbol. The client below learnt of the successor, and tried the rounded numbers there.

**Fix.** A rounded number is signed only for the market whose steps made it. If that has been delisted it refuses, and the call starts again from the caller's numbers.

**Rejected.** Asking for the present steps before each order would cost a read, and still race with a relisting.

**Test.** `test_numbers_are_rounded_by_the_present_steps`.
