# With a broker's fee, Freqtrade could not sell what it had bought

**Found by** an independent test with the real Freqtrade.

**How it showed.** Every sale was refused as `insufficient_funds`. Also, a CCXT edit from a program with no `fee` option dropped its order's fee.

**Cause.** A sale's fee is locked on top of its size, and Freqtrade sells all that is free. The edit passed on the missing option as no fee.

**Fix.** [Under Freqtrade](../541-what-freqtrade-takes-for-granted.md), `free` is what can be spent with the fee on top. An edit changes the fee only if the option is there.

**Limit.** Freqtrade sells what is free in place of its position only if that is within 2% of it. With a higher fee, or for a small rest after a partial sale, the account needs spare coins.

**Test.** `test_freqtrade_can_sell_all_that_it_is_told_is_free`, and `test_an_edit_keeps_the_fee_and_the_expiry_unless_they_are_named`.
