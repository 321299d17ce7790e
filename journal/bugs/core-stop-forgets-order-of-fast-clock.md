# A stop does not end an order from a fast clock

**It is fixed in format 5.** The last section says how. The rest is format 4's account.

**Found by** an independent test of the core (`core-stop-forgets-order-of-fast-clock`).

**How it shows.** A signer whose clock was 5.5 minutes fast signed an order and a grant, which were too far ahead to be admitted. The owner cancelled all and revoked the key. 5.5 minutes later the same bytes were admitted: the order traded, and the key was back.
The libraries and `prepare` go by certified time, so it takes `prepare --time` or a program's own requests.

**Cause.** Stops and revocations are forgotten after two admit windows, as long as a request can last by its own stamp. A wrong stamp makes it last longer.

**Fix.** `Rule::OldStops`. An account with funds keeps for good the height of its latest stop in each market, and of its latest revocation. Once that is four minutes old, it bars a request that cites a lower height, but not one that cites none.
The libraries cite a height that is at most 30 s old when they sign, so they lose nothing by it.

**Cost.** A checkpoint has an entry for each funded account that has ever stopped or revoked, and each order looks its owner up in that table. A script that cites a fixed height is refused after a stop until it cites a newer one, or none.
The audit does not check this rule. An account with no funds keeps nothing, or keys that cost nothing could fill a group.

**What was tried.** A funded account kept its latest stop and revocation for good, and every later request had to cite them. That [barred every offline signer for good](core-uncited-orders-stopped-for-good.md), which is worse.

**Why the rest stays.** A request that cites no height, signed early on a fast clock, has the same bytes as one signed later on a right clock. The ledger must take both or neither.
Remembering requests that came too early does not help, since a broker can hold the bytes until they are in time.
Nor does it help to remember a session's own stops for good. A stop from the same fast clock is admitted as late as its order, so the case needs two signers.
Any longer memory only moves the line: a clock that is fast by more gets through, and signers that cite nothing are barred for that much longer. So no rule of the ledger can fix it. The signer must take its time from the network.

## Format 5

The ledger takes neither: an order must cite a recent commit, and a grant must cite one ([entry 230](../230-citations-in-place-of-clocks.md)). A signer that cites nothing is refused from its first day, and `prepare` says what to add. `OldStops` is gone, and the audit checks stops of any age.

**Test.** In `market`, `clocks::a_request_from_a_fast_clock_that_cites_a_height_outlives_no_stop_or_revocation`, `an_account_with_no_funds_is_guarded_as_well`, `what_could_undo_a_safeguard_must_cite_a_commit_from_the_first_day` and `no_request_outlives_a_safeguard_across_an_upgrade`.
