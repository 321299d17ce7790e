# An order passes size whose fill then aborts

**Open.**

**Found by** an independent reading of the rules. It is open.

**How it shows.** A claim is granted the ask at 100, and a cut aborts its fill. An ioc that came meanwhile has paid 101.

**Cause.** Until the home answers, the maker group cannot tell a fill that will abort from one that will settle.

**Tried.** Waiting for every such answer had a fifth of a busy market's takers refused with no fault ([603](../603-waits-that-cost-too-much.md)). Claims do wait for size that a sweep of several groups holds.

**Tests.** In `market`: expected to fail, `turns::known_issue_an_order_passes_size_whose_fill_then_aborts`.
