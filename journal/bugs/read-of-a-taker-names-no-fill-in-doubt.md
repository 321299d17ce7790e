# A read of a taker's order names no fill that is in doubt

**Fixed.** Found by [the outside check of format 7](../1460-the-outside-check-of-format-7.md), on real peers: once in a recorded run, and then in two runs of two.

**How it shows.** Alice sends an ioc to sell, and her group is cut off in the middle of its fill. She gets `CutOff`. Python's `fetch_order` then shows the order as `open`, with nothing filled and nothing under `in_doubt`. Her balance names the fill. The manual says that a read lists any undecided fills that it leaves out, and the Python client did so before it ran on the Rust one. With no cut, the order is shown as filled.

The status is true, and no funds are at risk. A read of a resting offer does name such a fill, though a dozen times over.

**Cause,** by reading. An order that is not among the open offers is worked out from history, by `placed_as` in `calls/src/names.rs`. The walk through history collects the fills in doubt, but `lives::find` does not hand them on. `fetch_orders` does. The offer's list had a fill once for each reading in its commit.

**Fix.** The walk gives its list to each order that it finds, so no caller can drop it. A read's list is a set.

**Cost.** None.

**Test.** Python's `test_a_read_names_the_fills_that_it_leaves_out`.
