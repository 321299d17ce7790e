# A cancel fell back behind the orders that it had passed

**Found** by reading the fix of [KB13](kb13-overload.md).

**How it showed.** In an overload a cancel joins the next block, ahead of the orders that wait. If a slow block then cut the share of requests, the cancel waited up to eight blocks more.

**Cause.** The queue was dealt anew by each batch's urgency, which did not record which inputs may pass.

**Fix.** A batch keeps their positions. The inputs of a block that was never ordered go back to the front without them.

**Test.** `a_foremost_input_stays_in_the_next_block_when_its_share_is_cut` in `crates/replica/src/order/queue.rs`.
