# ops-balances-above-header-dropped: opening balances were dropped in silence

**Who found it.** An independent test of the operator's tools.

**How it showed.** A file that was sorted with its header founded 60 of 200 BTC. Under `account,asset,amount,note` the row `…,BTC,1,250,` was read as 1. An
account that is no point of the curve was accepted.

**Cause.** Any 49 rows above the header were taken for titles. A spilt amount was noticed only if it reached a column with no name. Accounts were checked for small order alone.

**Fix.** A row above the header with anything like an account in it is refused, with its line. So is a row that is longer than the header and has digits after its amount.
Accounts, and members' keys, get the check that a transfer's payee gets. The limit of 50 title rows is gone, since past it the message blamed a missing header.

Reading those rows was the other choice. It was not taken, since a title such as "Reserve: ACCOUNT" would then have to be told from a balance by a guess.

**Cost.** One decompression of a point for each row, at founding.

**Left then.** `…,BTC,1,250` under a header whose fourth column has a name. It is [refused now](outside-balances-thousands-misread.md).

**Tests.** In `operator/src/balances.rs`: `a_balance_above_the_header_is_refused_however_many_there_are`, `an_account_that_is_no_point_of_the_curve_is_refused`,
and a row of `what_could_be_misread_is_refused_with_its_line`.
