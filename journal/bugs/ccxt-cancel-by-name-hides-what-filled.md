# CCXT's cancel of an unanswered edit hides what filled

**Found by** an independent test of the ledger.

**How it showed.** A cancel by client id gave no symbol, amount or filled size, though 4 of 10 had sold.

**Cause,** from reading the code. `_cancel` looks for the terms only among open orders, and an unplaced replacement is none.

**Open.** No fix has been tried.

**Test.** None.
