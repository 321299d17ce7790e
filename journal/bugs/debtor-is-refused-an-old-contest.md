# A debtor was refused an offer that sweeps fought over long ago

**Partly fixed.**

**Found by** reading [the costs of the abort budget](../405-a-debt-bars-only-contested-offers.md).

**How it showed.** A firm with a debt from stale sweeps had a sweep with no rival refused as `abort_budget`.

**Cause.** An offer stayed contested for as long as it was open.

**Fix.** That lasts 30 s (C6).

**Cost.** A debtor can tie up each offer once in 30 s, and not only once.

**What is open.** Within those 30 s it is still refused, though the rival has gone. A stale sweep looks like one that is built to fail, and a victim comes only after the tie. So with no such time, a debt would bar no siege.

**Test.** `market` `a_debtor_gets_an_offer_that_was_contested_long_ago`. `known_issue_a_debtor_is_refused_an_offer_that_was_contested_lately` is expected to fail.
