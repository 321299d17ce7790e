# Asking by client id refuses another program's order

**Open.**

**Found by** a review of the fix for [a filled order that was not found](ccxt-filled-order-not-found.md).

**How it shows.** Two programs share a key. One asks `fetch_order` by client id while the other's order under that id is on its way. The first gets `OrderNotFound`, and the order is refused as `refused_meanwhile`. Both answers are true, and the order can be signed again.

**Cause.** "Not found" must be final, so the question bars every try that is on its way (O9).

**Why it stays.** A try of a live program and one of a crashed program are the same bytes, so nobody can spare one and bar the other. That leaves three choices.

| Choice | Result |
|---|---|
| Bar nothing | The first version did so. After a restart, 7 of 10 orders that were not found then traded. |
| Wait until no try can be admitted | Each answer of "not found" takes the admit window of 2 minutes, four times the default timeout. |
| Have the live program sign again | The order runs after the other was told that it never would, and has placed it anew. [Built](../732-sparing-a-barred-try.md), and run with a refused order as the bar: two orders in 5 runs of 5. |

**Test.** `test_known_issue_asking_spares_an_order_that_another_program_is_sending` is expected to fail. A program's own order is spared while it is being sent.
