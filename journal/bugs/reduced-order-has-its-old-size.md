# Two clients gave a reduced order its old size

**Found by** a tester, on real peers. It needs no fault.

**How it showed.** An order for 10 was reduced to 4.

- `edit --price --client-id` ran, and its repeat said that a different action had the client id.
- CCXT's `cancel_order` gave an amount of 10, with nothing filled and 4 remaining.

**Cause.** Both took an order's size as fixed. The repeat read it from the old order's request, and CCXT from the terms that it had last shown.

**Fix.** Both take it from the order's close, which says what was filled and released. A close leaves out the fills that a replacement counts.
So if a replacement closed with less than it was signed for, the repeat takes the size from its first try, as it does when history is pruned. A command that only omits that try's `--size` then counts as its repeat.

**Tests.** `cli` `repeating::an_edit_of_a_reduced_order_is_repeated`, and Python's `test_ccxt_cancels_with_the_size_that_another_program_left`.
