# Two doubts about transfers from older releases

**No bug.** Both were found by reading.

**A deposit by a key that has since been revoked.** The changelog warned that another key's repeat could pay it again, against O9. It cannot.
In formats 1 to 4, `authorise` refuses every transfer that the owner has not signed. Keys gained that right in `72fc4a20`, and ids moved to the account in `0233d87f`, both before 0.5.0.
So no release has filed an id under a key alone. The search through an account's keys is deleted, with the test that made up such a row.

**A named transfer with no date, on a network from format 2.** It gets `retry_too_old` over HTTP, or once history is pruned. Format 2 forgot its ids, so a new transfer and the repeat of an old one are the same bytes to the same ledger.
Running it could pay twice, and "refused" could be false. The answer says that it is not known, which O9 allows, and a true `first_tried` makes the payment.
