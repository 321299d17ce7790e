# With a broker's fee, Freqtrade could not sell what it had bought

**Found by** an independent test with the real Freqtrade.

**How it showed.** Every sale was refused as `insufficient_funds`. Also, a CCXT edit from a program with no `fee` option dropped its order's fee.

**Cause.** A sale's fee is locked on top of its size, and Freqtrade sells all that is free. The edit passed on the missing option as no fee.

**Fix.** [Under Freqtrade](../541-what-freqtrade-takes-for-granted.md), `free` is what can be spent with the fee on top. An edit changes the fee only if the option is there.

That left a fee of over 2%, and a small rest after a partial sale: Freqtrade sells what is free in place of its position only if that is within 2% of it. So a purchase's fee is now given to it in the base asset. It takes that off its position, which leaves just what the sales' fees need.

**Cost.** Freqtrade books no fee of 2% or more by itself, and goes by the market's stated rate. Its profit is a close estimate: for a purchase and two sales it booked a loss of 498 against a true 499 at 0.2%, and of 11,438 against 11,727 at 5%.

**Test.** `test_freqtrade_can_sell_all_that_it_is_told_is_free`, `test_what_freqtrade_books_of_a_purchase_can_be_sold_in_parts`, and `test_an_edit_keeps_the_fee_and_the_expiry_unless_they_are_named`.
