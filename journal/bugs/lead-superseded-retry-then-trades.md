# A try could run after its retry had been refused as `superseded`

**Found by** an independent test of [the rule on late tries](lead-ccxt-rejected-retry-then-trades.md), from reading. It was shown in the ledger's tests, and not on real peers.

**How it showed.** A try from a fast clock was refused. A second cited that refusal, and was held up. A third cited nothing, and was refused as `superseded`. The second then ran, though its program had last been told that nothing did.

**Cause.** A try that was superseded was not noted, so the second had no later refusal to cite.

**Fix.** Every refused try is noted, as O9 says.

**Cost.** A stale try that arrives late is one more refusal after which [a sound try can be superseded](sound-order-superseded-after-refusal.md).

**Test.** `market` `a_try_that_was_held_up_does_not_run_once_its_retry_has_been_superseded`.
