# Every call, timed

`bench/calls.py` now times each call through Rust, Python, CCXT, HTTP, FIX and the command line. [calls.md](../docs/calls.md) has the table.

The slowest call was CCXT's list of 10,000 open orders. Medians of five, on a debug build and a busy machine:

| | Before | After |
|---|---|---|
| CCXT | 954 ms | 504 ms |
| Python | 488 ms | 288 ms |

The broker no longer writes rows that the client would not read. CCXT's `safe_order` runs once for each kind of untraded order, and amounts are cached.

**Left.** A long history in Python takes about 7 times Rust's time. `fetch_my_trades` reads the base's history and then the quote's, for the fees.

**Old history after a handover** is [still slow](bugs/lease-old-history-needs-a-voucher-each.md). Python now asks for 64 vouchers at once, as Rust does, in place of 16.
For an order with 900 fills, which took 0.3 s before the handover, that gave 8 and 11 s, against 4 and 29 s: no clear gain.
One HTTP call for many heights was rejected. It would pass the test, which counts calls, but each member would still look up and order each header.
