# ops-round-gap-aborts-fills: an accepted setting aborted every fill

**Who found it.** A second independent test of the operator's tools.

**How it showed.** Peers started with `round_gap = 1000000`, and nearly every fill was aborted.

**Cause.** Each wait was bounded by a second, though a fill passes some of them ten times within its 2 s.

**Fix.** `round_gap`, `wave_gap` and `signature_hold` may be 100 ms at most.

**Cost.** A config with a larger value no longer starts.

**Test.** `a_gap_between_rounds_that_no_fill_could_wait_for_is_refused`.
