# Where a read names its fills in doubt

**Problem.** In an hour, testers found [four reads](bugs/reads-drop-the-fills-in-doubt.md) and [an edit](bugs/edit-in-doubt-never-counts-its-fill.md) that hid a fill in doubt, just after the same had been fixed for a taker's order. The ledger had named the fill each time. So we looked for the same in the other reads.

| Client | What we found |
|---|---|
| HTTP, the command line, FIX | Nothing dropped, by a search of their code. We ran no new case through them. |
| The calls that JavaScript and Python share | Dropped by an order by client id, an order that is closing, a fate, an order's trades, an edit's answer and count, a statement's result, and the watches of a balance, an account and orders |
| Python and CCXT | Also dropped by the list of open orders |
| Books, tickers, candles, pages of trades, proofs | Nothing dropped. Trades from a balance's sequence name none, but they wait for balances with no doubt. |

**Options.**

| Option | Why, or why not |
|---|---|
| Wrap every result with its doubts | No call could forget. But each result changes shape, so every JavaScript program breaks. |
| Fail every read that has doubts | A maker could read nothing of its account during a cut, when it most needs to. |
| Put the field on the order and the balance, and let nothing build one without it | Chosen. `show_open` took its read as an option, and Python's `views.balance` had defaults. Both are gone, so the compiler asks. |

Two results have no room for the field. An open order that is not found is `null`, so while there are doubts we look in history, and give an order that is closing under one. An order's trades are a bare list, so that call fails; `fetchOrder` gives the same trades with the doubts.

**Watches.** A change to an account does not say what is in doubt, but the watch already reads the account's head to show that it is current. Those doubts now go with each update, as for a book. A fill leaves the list with the commit that settles it, or at the next check if it was aborted. We first meant to read the balance anew at each change, which costs a read for each, and says nothing of a doubt that arises while the account is quiet.

**Limits.** A read of orders has the doubts of the whole account in that asset, so an order may name a fill of another. A watch learns of a doubt only at its next check. A watch of orders gives no update for a doubt alone.
