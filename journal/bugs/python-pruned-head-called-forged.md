# Python called brokers forgers once a book's last change was pruned

**Found by** an independent test of the clients.

**How it showed.** `fetch_trades` raised `Unavailable` after 30 s in a quiet market, and with `since` in any relisted one.

**Cause.** Asked for the newest trades, a broker gives an empty page if even the head is pruned. Python took that for an omission.

**Fix.** It then asks for that change by its place, and weighs the brokers' denials as for any older page.

**Cost.** One more read in that case.

**Test.** `test_a_market_whose_last_change_is_pruned_has_no_trades_to_show`, and `test_python` beside it.
