# An order passes size whose fill then aborts

**Partly fixed.** An independent reading of the rules found it. The judge of races showed its other forms.

**How it showed.** A claim is granted the ask at 100, and a cut aborts its fill. An ioc that came meanwhile has paid 101. A sale likewise went past a bid that its group had reduced in a cut.

**Cause.** Until the home answers, the book cannot tell a fill that will abort from one that will settle. Waiting for each answer had a fifth of a busy market's takers refused ([603](../603-waits-that-cost-too-much.md)).

**Fix.** [Later fills fail with the one that they may have passed](../1721-later-fills-fail-too.md), which costs nothing until one fails. A sender refuses a sale's picks rather than leave out a bid that stays.

The sender has the last word on a claim, so a purchase could still settle past a fill that the keeper then gave up. So could a sweep that a third group had opened. [They now follow that fill](../1902-claims-follow-the-keepers-fills.md), which adds 38 ms to a taker's typical wait under the peak load.

**What is open.** An ioc that finds nothing while such lots are out is answered at once, and gives no reason. It has no fill that could fail. So the judge does not hold a taker to its size in a race in which a fill aborts.

**Tried.** Such a purchase's claim can follow the open fills, and such a sale can open an empty one ([the patch](../trials/empty-orders-follow.patch)). That costs takers only 1 ms at p50 and 8 at p99. But with the judge held to every taker's size, 5 of 4,000 races with a cut still had no explanation. In the one that was read, the sale's empty fill was refused before the earlier fill had ended, so its answer gave no reason. It should wait for that end too. The patch has not had the simulator's tests.

**Tests.** In `market`: `no_order_trades_past_size_whose_fill_then_aborts`, `no_claim_passes_size_whose_fill_the_keeper_then_gives_up` and `nor_does_a_sweep_that_a_third_group_has_opened`.
