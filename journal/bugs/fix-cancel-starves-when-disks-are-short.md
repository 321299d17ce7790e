# fix-cancel-starves-when-disks-are-short: a cancel shared its request with refused orders

**Who found it.** An independent test of the FIX gateway.

**How it showed.** With two members short of disk, and one order a second, a cancel was pending for 50 s and its offer was taken.

**Cause.** Cancels and orders were signed together, and members refuse any request with an order in it. The cancel was then signed again with the next
orders.

**Fix.** Each group has two lanes (`turns.rs`). Cancels have requests of their own, up to 8 on their way, and one that is past its admit-by time does
not count. An order still waits for every earlier cancel of its asset.

**Cost.** An order that follows a cancel takes one more round trip. A client that cancels each order before it has even been sent is served one such
pair in a round trip and a cancel delay; once it is a second behind, its orders are cancelled unsent.

**Test.** `a_cancel_has_a_request_of_its_own_and_passes_the_orders_of_others`. Three older tests expected an order and a cancel in one request, and
now sign two.

**Tried or considered.** Signing them apart only after a refusal, as the Rust client did, needs to hear of the refusal, and a cancel in a sealed
request lets a member read the order while it waits.
