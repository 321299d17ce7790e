# The built-in liar's orders were all refused

**Fixed.**

**How it showed.** `harbourline sim --fairness` stopped with "the liar's requests do not run".

**Cause.** Citations had gained [a mark](../911-a-citation-has-a-mark.md), and the lying member still cited a bare height. The only test of those races had a liar that just cancels, which needs no mark.

**Fix.** It cites its last header with the mark. No other built-in signer cites a bare height above 0.

**Test.** `sim` `fairness::tests::a_liar_whose_own_orders_run_does_not_get_ahead_of_a_seal`.
