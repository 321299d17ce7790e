# A batch's order ran before its earlier cancel

**Fixed.**

**Found by** a tester, with `clients8-batch-order-passes-its-earlier-cancel` and `clients8-batch-cancel-by-client-id-runs-last`.

**How it showed.** A batch cancelled an ask and placed another with the same funds. The new one ran first and was refused, if a third group stalled or the cancel went by client id. Such a cancel also stopped a later order of the batch that had that id.

**Cause.** [A slow batch](one-stalled-group-fails-a-batch.md) was split into cancels and the rest, which raced. A cancel by client id ran beside the batch, and on a miss stopped all calls that had begun by then.

**Fix.** `divide` in `calls/src/batches.rs` gives each group a first part, which goes at once, and later parts that wait for the ones before. A step waits for each earlier cancel by client id that may reach its group. Such a cancel waits only for earlier steps with its id. Its batch takes a turn of its own, and a miss stops only calls before that.

**Cost.** A step that comes after a slow look-up or a cancel by client id waits for the answers before it. A cancel may still pass a waiting order, which is the safe side.

**Tests.** Python's `test_a_batchs_order_does_not_pass_its_earlier_cancel`, and JavaScript's "a batch's cancel by client id keeps its place".
