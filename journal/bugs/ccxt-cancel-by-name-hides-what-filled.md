# CCXT's cancel of an unanswered edit hides what filled

**Found by** an independent test of the ledger.

**How it showed.** A cancel by client id gave no symbol, amount or filled size, though 4 of 10 had sold.

**Cause,** from reading the code. `_cancel` looks for the terms only among open orders, and an unplaced replacement is none.

**Fix.** If a cancel has closed an order whose terms were not found, they are then read from history.

**Cost.** Such a cancel returns a read later, and at most 5 s. If that read fails, its sizes are `None`, with the lots in `info`.

**Test.** `test_a_cancel_has_its_sizes_though_its_order_was_not_open_when_looked_for`.
