# A sound order is refused as `superseded` just after another program's refusal

**Partly fixed.** The wrong answer went in format 5. The last section says how.

**Found by** an independent test of the fixes to the clients (`sound-order-superseded-after-refusal`). It came with [the fix](lead-ccxt-rejected-retry-then-trades.md) that was being tested.

**How it shows.** One program's order is refused. 50 ms later a Python client whose answers take 150 ms signs a funded order or transfer under that client id. It was refused in 6 tries of 6, and passed when signed again.
With `prepare --time`, no `--seen` and a clock 5 s slow, every try is refused for 5 s.

**Cause.** The ledger orders two signers' tries by their stamps, unless one cites the other's commit. A running client's stamp lags by the return trip of its last answer, and it cites the height of that answer.

**Why it stays.** Such a try has the same stamp and height as one that was signed before the refusal and held up, which the ledger must bar.

- An allowance in the ledger lets a held try of that age trade after its retry was refused.
- A client that signs again by itself does the same. The refusal does not say when the other try was made, so the client cannot tell whether its own call came first. If its program was paused and another took over, that one has been told that nothing ran, and may have placed the order under another id.
- A read before every named action would close the gap for the libraries, but adds a round trip to each, and does nothing for an offline signer.

Only the program knows whether it still wants the action, so [the manual](../../docs/retries.md#client-ids) leaves the retry to it.

## Format 5

A try that cites the refusal runs, whatever its clock, and `prepare --time` demands a height. A library whose stamp is later than the refusal signs again by itself.
Within one return trip no rule can tell the two tries apart, for the reason above. Such a try is told `refused_meanwhile`, which is true of both ([entry 232](../232-what-a-barred-try-is-told.md)).

**Test.** In `test_refused_retry.py`, `test_an_order_that_is_surely_later_than_another_programs_refusal_runs` and the one before it.

## What stays open

The refusal itself. Both ways to spare such a try were built, and each placed an order twice in 5 runs of 5. [Entry 732](../732-sparing-a-barred-try.md) has the proof that any must.
The expected failures are `known_issue_a_try_that_follows_a_refusal_within_one_trip_is_refused` and `known_issue_a_refusal_bars_a_later_try_that_has_not_heard_of_it`.
