# One stalled group held up or failed a whole batch

**Fixed.**

**Found by** a tester, with `clients7-one-dead-group-fails-a-whole-batch`.

**How it showed.** With GOLD's group stalled, a batch sent its cancel in BTC/EUR after 12 s or never, and dropped its orders there.

**Cause.** All of a batch's look-ups shared one result, and all of its groups one wait for their times.

**Fix.** `Client::send` sends each group's part by itself. In `calls/src/batches.rs` each action has its own result. A batch stays together for 1 s, so that bad input still sends nothing. After that its cancels go, and a look-up holds up only its own group's orders and transfers, which must keep their order.

**Cost.** An error other than bad input is now in the list, where some were raised. So is bad input that takes over 1 s to find.

**Test.** Python's `test_each_action_of_a_batch_goes_by_itself`.
