# A reading of format 7's checks

A second reader, who wrote none of the changes, went through every test, check and promise that has changed from `05e49989` to `df9b7f59`. The verdicts are from reading, unless they say that something ran.

## Looser without good reason

| What | Finding | Done |
|---|---|---|
| O9's "a retry's own id stands for its first try", and its tests in the ledger, the command line and Python | The promise was withdrawn, and the tests deleted or turned to client ids. Put back, they fail: another program's cancel leaves the order live. A way round is no fix. | [Since fixed](bugs/cancel-of-a-retrys-id.md), with the promise and its tests back. |
| `test_old_retries.py` | Deleted. Put back against release 0.6.0, both tests failed: the new client said that a cancel's client id was used, though it had none, and the order stayed. | The same. |
| A CCXT edit by name, repeated after its replacement has filled | The test now expects `OrderNotFound`, where it had the replacement. So a program cannot tell that its edit ran and traded. | Handed back, with a tester's find of the same kind. |
| The audit, on "nothing to cancel" | For a cancel by client id it took any order that had ended. It also took `unknown_client_id` for any that gave a market, as the command line always does. Clients rely on the audit for this. | Both are checked, with doctored histories. |
| Eleven tests that moved to `scripts/check-previous` | The tests are as strict, and building two old releases in each run is dear. But `./test` had run that script, and then nothing did. | `scripts/release` runs it. That line has not been run, but all eleven pass with programs that were built before. |
| `test_founded.py`, bids as quotes | It was changed for networks with no flag too. | Put back for those, and it passes. With one book, 1,024 retries of other bids cost a call each. |
| O8's "cannot cite a commit that is yet to be made" | False for a grant or a disarming that is held for four minutes. | The manual says so, and the grant has an expected failure. |
| The checker's `contended` after 750 ms | Left from format 6. [The third reading](815-a-third-reading.md) asked it to demand a claim that was held up. | **Not done.** The one book has no such refusal, so it should go with the old matching. |

## Looser with good reason

| What | Reason |
|---|---|
| Steady sweeps on real peers | Starved peers rightly refuse, and the simulator's copy always demands the counts. But that copy has no other load, and slow quotes switch off the real counts whatever their cause. The lost failure is still unexplained. |
| O9's ids for orders apart, in the audit, the checker, `crowded_ids.rs` and `transfer_ids.rs` | A changed promise, but no action can retry one of the other kind, and the wrong answer is gone. The audit keeps the old rule for old history. The waiting transfer's test now uses a cancel, and is as strict. |
| The audit, on a switch that stops a market twice | Only under rules 6, which did that, and once for each market. |
| The audit, on a newcomer's switch (L9) | Only the founders' histories show the cause, so an audit of the newcomer alone passes a first firing that has none, and does not say so. A first arming there may also count from its date. This holds with no flag. |
| `room.rs` | It allows four bytes for each commit's mark, and nothing for the revocations that it is about. |
| No staged upgrade from formats 4 and 5, and `lived.py` starting from 0.6.0 | One hop replaced those paths. Stored networks of every format still open in `./test`, from their exports. |
| The checker's `priority.rs` and `serving.rs`, left | M2 changed in format 6. An offer that gives way is still excused, and that bug is listed. |
| The simulator's `bounds.rs`, `surge.rs`, `drill.rs` and `drill/sites.rs` | Each old limit stands as an expected failure, with a known issue. |
| The simulator's `effects.rs` and `stops.rs` | Only with one book. But `effects.rs` now passes an edit that counts picks which then abort, and a trader sees those as filled. That has an expected failure, and the check should go back with its fix. |

## As strict

| What | Why |
|---|---|
| The checker's `guards.rs`, and the simulator's `answers.rs` | Put back. |
| `test_seatless.py` | Its flaw was mended in the product. Only the case from format 4 moved. |
| `edits=0` | It gives the old traces. `scripts/fault-table` has none, so its load has changed. No fault test on real peers has edits yet. |
| `test_facts.py`, a bid as a quote | With no flag the answer is the same receipt. |
| `test_taking_back.py`, by id | A cancel by name no longer makes the look-up that it tests. |
| The staggered test | Stricter: two upgraded groups must trade at once. |
| The withdrawal beside a stopped peer | It expects the message that another test already demands, and the same end. |
| Crashes in the upgrade from format 4 | Three kills where there were five, for one hop where there were two. |
| Expected failures for marks, renewals, firings, panels and seals | Each has a plain test of the same scene, or for renewals a dated one and a refusal. |
| The harness's dated armings, and `trading.rs`'s `--seen` | The date is too late to count. The command has one more case. |
| The find scripts that were ported to formats 6 and 7 | Only numbers, the old program and the too-new request differ. |
| The audit: a repeated `Rules`, carried fills, held offers, `counted`, a delay of 1 ms, and a receipt after a halt | Each is behind the flag, or in code that only a book reaches. |
| The audit: asks that are set aside, and an answer as of an order's resting | Both are behind the flag. |
| The simulator's spender | It now spends only its own share of a match, which is all that it has. |

The flag is the start of a network's name, and needs no test network. So a real one that is named `one-book-…` would get the new matching at its upgrade.

## Arguments that there is no fix

| Bug | Does it hold? | Is anything false said? |
|---|---|---|
| [A key with funds flushes a retention](bugs/passing-requests-flush-a-retention.md) | Yes, for refusing it: a maker sends the same bytes. It does not cover a key with no funds past 1 GiB, which is a choice. | No. History is called pruned. |
| [An old id in a rare disguise](bugs/client-id-with-line-ending-pays-again.md) | Yes for the ledger, and wherever history is pruned. Where it is kept, the texts are there, so only cost stands in the way. | The second payment is truly reported, and is a loss. `trading.md` gave no exception, and now does. |
| [A cancel by the id of a retry that never arrived](bugs/cancel-of-a-retrys-id.md) | Yes. Its id is a hash, and looks like that of any lost order. | "Not an open order" is true of that id, and a timeout says to go by the client id. |
| [A renewal that is held back](bugs/held-renewal-puts-off-a-switch.md), and [another action under an order's id](bugs/another-action-takes-an-orders-id.md) | Nothing is left. | |
| [A switch and an asset that joins](bugs/watchdogs-switch-misses-joined-asset.md) | Yes for a key with no grant, for half of the founders down, and for an old arming. Not for an asset that joins during the first call: the arming could say how many it knew. | No. |
| [A grant or setting that cites the future](bugs/invented-height-outlives-a-stop.md) | No. It weighs only keeping every mark. Keeping that of each revocation's or setting's commit would do, if signers showed it. | O8 did, as above. |
