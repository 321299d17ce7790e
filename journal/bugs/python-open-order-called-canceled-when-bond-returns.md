# Python called a resting order `canceled` once its bond came back

**Found by** an independent test of the clients (`python-open-order-called-canceled-when-bond-returns`).

**How it showed.** In a crowded group, a gtc order with a client id posts a bond, which comes back after a day. From then on `fetch_orders` and `watch_orders` said `canceled`, in CCXT too, while the order rested and traded.

**Cause.** A bond comes back in a `Released` record, which Python took for the end of any order.

**Fix.** That record ends only an order whose receipt has no offer. One in the book ends by `Closed`, `Completed` or its last fill.
The FIX gateway reads the record so already, and gives no client ids. Statements and HTTP show it as it is, and Rust and the page take no status from it.

**Cost.** None.

**Test.** `test_an_order_stays_open_when_the_bond_of_its_client_id_comes_back` in `clients/python/tests/test_lists.py`.
