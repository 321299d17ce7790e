# The parts of a batch overtook each other

**Found by** an independent test of the clients (`clients-batch-tail-overtakes-its-cancel`).

**How it showed.** Of a cancel-all and 300 orders in one batch, the last 44 were refused for want of funds. In a Python batch of a cancel, an ioc and a cancel-all, the ioc was refused as `stopped`; format 3's library ran it.

**Cause.** Takers and cancels now go in separate requests. Only the request just after a cancel's waited for it, and a cancel-all passed the taker that was waiting.

**Fix.** In Python and Rust, every later request with a taker waits. In Python a cancel-all also waits for the earlier takers of its own batch. All share one limit of 2 s.

**Cost.** Such a cancel-all can be 2 s late. `cancel_all_orders` waits for nothing.

**Left.** In Rust a cancel-all still stops a taker of the same turn that has yet to run. A turn may hold unrelated calls, so a stop there must not wait.

**Tried, and left.** Numbering the cancel-all before the taker. It would no longer end an order that a broker holds back.

**Test.** `test_every_taker_of_a_long_batch_waits_for_its_cancel_all`, `test_a_cancel_all_does_not_stop_an_earlier_taker_of_its_batch`, and `every_request_of_takers_follows_an_earlier_cancel` in `crates/client/tests/secrecy.rs`.
