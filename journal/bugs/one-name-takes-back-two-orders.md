# One client id took back two orders, and the answer told of one

**Fixed.**

**Found by** an independent test of the answers.

**How it showed.** A bid and an ask both had the client id `1`, as they may, since each asset has its own. A cancel or reduction by that id changed both and reported one. Format 6's CCXT refused the call.

**Cause.** [The action](../912-cancelling-by-client-id.md) went to both groups at once, and the first to find an order answered.

**Fix.** The client first reads who has the id. If two open orders do, it refuses and sends nothing. If the read finds none or fails, the cancel still goes, so that it bars the tries on their way.

Two orders can still arrive between the read and the cancel. Rust asks the groups in turn and stops at the first hit, so it changes one. Python may have sixty groups to ask, so it asks them at once, and its error then names each order.
If a group gives no answer in time, the other is still asked, and the silent one may yet run its copy.

| Option | Why not |
|---|---|
| Take back both, and say so | CCXT's call returns one order, and the caller meant one. |
| Ask the groups in turn, with no read | It would close the ask of a caller who meant the bid. |

**Cost.** One more round trip. While the other group is down, a cancel waits 1 s for it in Rust, and 2 to 3 s in Python.

**Tests.** `a_client_id_that_two_orders_have_takes_back_neither`, in Python and in `cli`.
