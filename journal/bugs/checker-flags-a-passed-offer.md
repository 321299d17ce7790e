# The checker saw a claim pass a better offer

**It is open, and is not traced.** It has no expected failure.

**How it shows.** One run of `harbourline-check run --assets 4 --traders 8 --seed 4 --seconds 20 --rate 8 --operators --spread --delay-ms 10`, at `35e76c3`, broke "best offer first" once in 64 checks.
Every other promise held. The test had deleted its record. That check held in 5 of 5 more runs.

**What is known.** The claimant's admit-by time was 13 s before that of the offer which it passed, so it was probably an older order in a match.

**A guess.** An offer that has given way to its owner's order is in no match, though others' claims can still take it (O6). The checker takes a later claim on an offer as proof that it was free, and does not know that rule.
If that is not the cause, the ledger passed a better offer. The checker is unchanged until a record shows which.
