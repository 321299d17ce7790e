# The parts of a batch overtook each other

**Found by** an independent test of the clients (`clients-batch-tail-overtakes-its-cancel`).

**How it showed.** Of a cancel-all and 300 orders in one batch, the last 44 were refused for want of funds. In a Python batch of a cancel, an ioc and a cancel-all, the ioc was refused as `stopped`; format 3's library ran it.

**Cause.** Takers and cancels now go in separate requests. Only the request just after a cancel's waited for it, and a cancel-all passed the taker that was waiting.

**Fix.** In Python and Rust, every later request with a taker waits.

**Cost.** Up to 2 s for those takers.

**Left as it is.** A cancel-all stops an earlier taker of its batch that has yet to run, which is answered as `stopped`. Making it wait up to 2 s was built in Python, and undone: a cancel waits for no order.

**Tried, and left.** Numbering the cancel-all before the taker. It would no longer end an order that a broker holds back.

**Test.** `test_every_taker_of_a_long_batch_waits_for_its_cancel_all`, `test_a_cancel_all_waits_for_no_taker_of_its_batch`, and `every_request_of_takers_follows_an_earlier_cancel` in `crates/client/tests/secrecy.rs`.
