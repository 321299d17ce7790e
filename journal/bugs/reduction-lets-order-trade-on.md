# A reduction did not stop an order that was still taking

**Fixed.**

**Found by** an independent test of the ledger. The table of ways to take a FIX order back showed the second case.

**How it showed.** A bid for 20,480 lots met as many offers of one, and was at once reduced to 1 lot. It bought all 20,480 in 20 fills, and the reduction was then refused. A reduction of an order that waited for funds, or had yet to arrive, was refused too, and the order then ran at its full size.

**Cause.** A reduction waited until its order rested. That was meant for one short claim. But a claim that is cut short opens the next in the same step, so the order was never between two. And only an escrowed order could be reduced.

**Fix.** A reduction whose turn has come is filed under its order, and runs before that claims again. So the fill that is open is the last that can exceed the new size, as with a cancel. A reduction of an order that waits to run acts as a cancel. If that is a replacement, the reduction is kept until it is escrowed. So is one that takes nothing off, which an independent test found to cancel its order. From rules 6 the audit expects those records, and still checks that a signed reduction asked for each.

**Options.** With no wait at all, every reduction of a claiming order would act as a cancel, since the claim holds all of its size. Up to 8% of quotes claim first. To keep the reduction waiting behind every such order would let that order claim its full size first.

**Cost.** A new order that is reduced while it waits is not placed.

**Tried and undone.** At first a reduction also barred an order that had yet to arrive, as a cancel does. An independent test showed that to be worse for an edit: an offer of 10 was moved from 60,000 to 61,000 and reduced to 1, the edit was barred, and all 10 sold at 60,000. The ledger cannot know that an unseen order is a replacement.
So such a reduction is now [kept until its order comes](../620-ends-that-come-before-their-order.md), or no longer can.

**Test.** `market` `reductions::an_order_that_takes_in_fill_after_fill_is_reduced_before_its_next` and `a_waiting_order_is_cancelled_by_its_reduction_and_a_waiting_replacement_is_reduced`. For an order that has yet to come: `an_order_takes_no_more_than_a_reduction_that_came_before_it_was_placed` and `an_early_reduction_ends_when_its_order_cannot_come_and_touches_nobody_elses`.
