# A gtc that misses another takes effect in parts

**Fixed.**

**Found by** the ledger's search for an instant exchange that explains a race.

**How it shows.** In about 0.7% of races, a gtc takes some offers, claims again, and later orders come between.

**Cause.** A bid and an ask that cross are each served while the other is on its way. If each takes a worse price than the other's, each came first, and no later step can mend that. So one must wait.

**Tried.** With that wait, a third of a busy market's takers were refused ([603](../603-waits-that-cost-too-much.md)).

**Tests.** In `market`: expected to fail, `instant::known_issue_a_gtc_that_misses_another_takes_effect_in_parts`.

**In format 7** ([1000](../1000-one-matching.md)) it is fixed: a book runs each order in one step. The races of `one_book::instant` allow no such result.
