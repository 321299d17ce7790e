# A different edit passed for a repeat

**Found by** asking whether a repeated edit of a replacement could place a second order. It cannot: it names the old order, which can be replaced only once.

**How it showed.** A replacement was reduced, and then edited with `--price` and `--size`. An edit with the same client id and no `--size` was then called a repeat of that one.

**Cause.** The command took the old size from the order's close, which leaves out what earlier orders had filled. So for a replacement it accepted whatever size the first try had signed.

**Fix.** It reads the order's reductions, which give the whole size.

**Test.** `an_edit_of_a_reduced_order_is_repeated`. Python had no such fault: `test_an_edit_of_a_replacement_is_repeated_after_fills_and_reductions`.

## Once history is pruned

The old size was then unknown, so a repeat took the first try's, and any edit that left out the size passed for it. The ledger's hash of a replacement now covers whether it kept its size, and the command asks the ledger.
The cost is that an edit which names the old size, and one which leaves it out, are two actions.

**Test.** `market` `client_ids::an_edit_that_keeps_its_size_is_no_repeat_of_one_that_gave_a_size`.

## With no price

An edit that left out the price took the first try's, and so passed for one that had changed it. The command line now says `pruned`, and Python raises `MayHaveRun`. Both name the order that holds the id.
The cost is that a true repeat of such an edit gets the same, once its old order is pruned. A mark for a kept price would have spared it, but a group of format 5 drops a request with a new mark.

**Tests.** `an_edit_that_leaves_out_the_price_does_not_pass_for_a_repeat_once_its_order_is_pruned`, and `test_an_edit_with_no_price_does_not_pass_for_one_that_gave_it`.

## With no fee, expiry or time in force

These too were taken from the first try. So a plain edit was called done, though the one that had run had made the order post-only. It now gets `pruned` or `MayHaveRun`, with the id of the order that ran.
A Python client remembers these terms for the orders that it has edited, so its own repeats are still told apart.

The cost is that a true repeat from the command line, or from a new Python client, gets the same unless it gives every term. `edit` has no options for them, so its repeats always do once the old order is pruned.

**Tests.** The end of the command line's test above, and `test_an_edit_that_keeps_a_term_does_not_pass_for_one_that_changed_it`.
