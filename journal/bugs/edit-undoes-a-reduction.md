# An edit of the price undid a reduction

**Found by** an independent test on real peers, in 8 of 8 tries.

**How it showed.** An order of 10 was reduced to 2, and its price was moved during the delay. Both were confirmed, and a taker then bought 10. A repeat of the edit was called a different action.

**Cause.** The edit signed the size that it had read before the reduction's turn.

**Fix.** It marks that size as read, and the ledger refuses it if it is stale (O17, [416](../416-an-edit-that-keeps-its-size.md)). Rust, Python and the command line then read the size again.

**Tests.** `market` `reductions::an_edit_that_keeps_its_size_undoes_no_reduction_whenever_that_comes`, the command's `an_edit_that_a_reduction_overtakes_reads_the_size_again`, and Python's `test_an_edit_keeps_a_reduction_that_comes_after_it_has_read_the_size`.
