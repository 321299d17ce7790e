# A reduction did not stop an order that was still taking

**Fixed.**

**Found by** an independent test of the ledger. The table of ways to take a FIX order back showed the second case.

**How it showed.** A bid for 20,480 lots met as many offers of one, and was at once reduced to 1 lot. It bought all 20,480 in 20 fills, and the reduction was then refused. A reduction of an order that waited for funds, or had yet to arrive, was refused too, and the order then ran at its full size.

**Cause.** A reduction waited until its order rested. That was meant for one short claim. But a claim that is cut short opens the next in the same step, so the order was never between two. And only an escrowed order could be reduced.

**Fix.** A reduction whose turn has come is filed under its order, and runs before that claims again. So the fill that is open is the last that can exceed the new size, as with a cancel. A reduction of an order that has yet to run acts as a cancel. From rules 6 the audit expects those records, and still checks that a signed reduction asked for each.

**Options.** With no wait at all, every reduction of a claiming order would act as a cancel, since the claim holds all of its size. Up to 8% of quotes claim first. To keep the reduction waiting behind an order that has yet to run would let that order claim its full size first.

**Cost.** An order that is reduced before it has run is not placed.

**Test.** `market` `reductions::an_order_that_takes_in_fill_after_fill_is_reduced_before_its_next` and `an_order_that_has_yet_to_run_does_not_outlive_its_reduction_at_full_size`.
