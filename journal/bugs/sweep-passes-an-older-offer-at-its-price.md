# A sweep passes an older offer at the same price

**Open.** The trial of [the line](../1510-one-line-for-each-book.md) found it, and so does the judge of races once sweeps fill. It needs no fault.

**How it showed.** One sweep picks the first offer at a price, and fails elsewhere. A second sweep has meanwhile picked the next offer at that price. It pays no more, but the first maker has lost its turn. The same happens behind an edit that waits and then takes nothing.

**Cause.** A sweep holds lots in other books, so it may not wait for an older sweep (C5). If it could pass nothing it would die: in the trial 720 of 1,378 sweeps were then refused in a hot market, and 16 of 137 in a quieter one.

**Tests.** These two in `market` are expected to fail:

- `known_issue_a_sweep_passes_no_older_offer_at_its_price_that_a_failing_sweep_has_picked`
- `known_issue_sweeps_that_fill_trade_as_foks_would`
