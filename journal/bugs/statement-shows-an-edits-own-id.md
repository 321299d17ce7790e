# A statement called an edited order "edit of ..."

**Fixed.** It was in no release.

**Found by** an independent test with CCXT's own calls.

**How it showed.** After an edit by `clientOrderId`, a statement's rows for the new order had the id that the library makes up for the edit. A search for the trader's own name missed its fills.

**Cause.** A row took the request's own client id. Reads of orders give the one that it inherits.

**Fix.** So does a row.

**Test.** `a_statement_calls_an_edit_by_the_client_id_that_it_inherits`, which fails without the fix.
