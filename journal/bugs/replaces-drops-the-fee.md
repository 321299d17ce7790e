# `--replaces` dropped the old order's fee

**Fixed.**

**Found by** an independent test of the clients, with no fault.

**How it showed.** `sell --replaces` kept the old order's expiry and post-only, but its broker earned nothing. `edit` kept all three.

**Cause.** The command built the order by itself, and left the fee out.

**Fix.** It keeps the fee unless another is given.

**Test.** `cli` `repeating::a_replacement_keeps_the_fee_and_is_repeated`, on real peers.
