# A different edit passed for a repeat

**Found by** asking whether a repeated edit of a replacement could place a second order. It cannot: it names the old order, which can be replaced only once.

**How it showed.** A replacement was reduced, and then edited with `--price` and `--size`. An edit with the same client id and no `--size` was then called a repeat of that one.

**Cause.** The command took the old size from the order's close, which leaves out what earlier orders had filled. So for a replacement it accepted whatever size the first try had signed.

**Fix.** It reads the order's reductions, which give the whole size.

**Test.** `an_edit_of_a_reduced_order_is_repeated`. Python had no such fault: `test_an_edit_of_a_replacement_is_repeated_after_fills_and_reductions`.
