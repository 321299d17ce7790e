# `Zürich-A0` and `Zürich-AO` were one id

**Fixed.** It was in no release.

**Found by** an independent test of O9's "All ASCII characters count as different".

**How it showed.** The second of two payments under those ids was answered as a duplicate, and never made. A cancel by the unused `Zürich-BO` ended the order `Zürich-B0`.

**Cause.** [An id's look](../910-ids-that-look-alike.md) spared ASCII only if the whole id was ASCII. With one other letter, all of it went through Unicode's skeleton, which equates `0` with `O`, `1` with `I` and `l`, and `m` with `rn`. The tests had tried those only alone.

**Fix.** Each ASCII character stands for itself, also under an accent. Each other one stands for a single twin: a Cyrillic `І` for `I`, and a full-width `１` for `1`. The audit calls the same function, and neither the checker nor Python has a copy.

That alone failed two ledger tests: `sеpa 4711` with a Cyrillic `е` was now answered as a retry of the ASCII id. They had passed only because the old look turned `4711` into `47ll`. So an id that passes for ASCII now keeps its own spelling as its look, and is refused.

**Limit.** A character has one twin, so a Cyrillic `О` is `O`, and differs from `0` as that does.

**Test.** `types` `ascii_stays_distinct_beside_any_other_letter` fails without the fix.
