# The earlier testers' scripts, on format 7

Independent testers left 271 scripts, each of which starts real peers and shows one bug. Most of those bugs were fixed long ago. Since then the matching, the format and the Python client have been replaced, so an old bug could have come back, and could hide among scripts whose set-up no longer works. Someone who wrote none of the program ran them again. The scripts are not in this repository.

No script showed a loss. One met [a wrong time](bugs/new-group-takes-one-groups-time.md) that was not listed, which only the second reader noticed. [Two things got slower](#what-got-worse).

## Counts

| | `eb72b81e` | `61c892ed`, with the final protocol |
|---|---|---|
| Pass | 260 | 257 |
| Show a listed bug or limit | 8 | 7 |
| Fail by a rule that was changed on purpose | 1 | 1 |
| Gave no verdict | 0 | 1 |
| Replaced by its successor | 0 | 1 |
| Not run | 2 | 4 |

Of the 260, 36 needed a port. Python's move [onto the Rust core](1330-python-on-the-core.md), which lies between the two commits, took 14 more. [A second reader](#a-second-reading-of-the-ports) has judged the ports.

The programs were of the dev profile, except that the `stress*` scripts and the oversize sweep ran optimised on `eb72b81e`. Up to ten scripts shared six cores of a busy machine, with their data in memory, each in its own network namespace. Most ran once on each commit. So a rare race can have been missed, and nothing here tests a slow disk. The older releases were built from their commits.

## What got worse

**Some takers are refused around a surge, where none were.** `stress5-market-stays-contended-after-a-surge` has one market at three sites, on three cores. On the dev build of `61c892ed` (one run) and an optimised one with longer beats (three runs), over 1% of takers failed before the surge, so it gave no verdict. The machine was busy. It then ran on two optimised builds side by side, twice, with their cores swapped and the seed 255040:

| | `eb72b81e` | With [the valve and its ramped beats](1411-longer-beats-under-strain.md) |
|---|---|---|
| Takers refused as `overloaded` in the load's first 4 s, of about 6,000 | 0, 0 | 27, 4 |
| Takers not served in the first 5 s after the surge | 0%, 0% | 38%, 26% |
| Not served later | 0% | 0% |

Both keep the promise of 10 s. The valve is the likely cause, but that was not traced.

**A lookup by client id waits for an attempt that its own cancel has barred.** CCXT's `create_order` times out because its request is lost, and a cancel by `clientOrderId` returns. `fetch_order` by that name then has no answer until the lost attempt can no longer be admitted, which took 13 s. With a shorter timeout it raises `ExchangeNotAvailable`. The old client said `OrderNotFound` at once. `holder` in `crates/calls/src/names.rs` waits for the client's attempts under that name. This was timed before `61c892ed`, and the port allows for it. It has since been [mended](bugs/lookup-waits-for-a-try-that-is-barred.md).

## Scripts that passed for nothing

A request now needs the mark of a header (O5). Scripts that build their own had none, so their orders were refused as `unstamped`. Some then failed, but three **passed**: `known-two-actions-one-answer`, `ledger-full-streams-deadlock-two-groups` and `ledger-delayed-cancels-crowd-out-others`. Only their figures gave that away, such as "0 orders were called resting". The shared code now adds the mark, and says so whenever an answer to its plain HTTP call is `unstamped` or `stale_citation`. With the mark all three pass again.

## Listed bugs and limits

The first six pass with their triggers left out.

| Script | What it shows |
|---|---|
| `known5-k4-later-order-passes-one-that-waits` | [An order that waits for funds has no place](bugs/waiting-order-has-no-place.md). |
| `known5-k34-refused-after-all-have-resumed` | [Takers are refused just after a healing](bugs/takers-are-refused-after-a-healing.md). |
| `known5-k74-lookup-refuses-anothers-order` | [Asking by name refuses another program's order](bugs/asking-by-name-refuses-anothers-order.md). |
| `known5-k91-certificate-lost-to-one-handover` | [One handover stops an offline check](bugs/one-handover-stops-an-offline-check.md). |
| `known5-k104-certificate-needs-the-other-group` | A certificate cannot be fetched in a cut. That is filed as [a limit that breaks no promise](bugs/limits-that-break-no-promise.md). |
| `record-kb16-cut-off-keeps-locks` | [A group that is cut off keeps its locks](bugs/record-kb16-cut-off-keeps-locks.md). |
| `ledger-overdue-switches-let-offers-trade` | [An offer trades after its switch was due](bugs/offer-trades-after-its-switch.md). Format 6 had fixed this. The control fails too. An ioc that was sent 2 s after the switches were due, while their group was paused, bought 1,000 offers. |
| `stress-kb21-mass-expiry` | [Takers fail as millions of offers expire](bugs/stress-kb21-mass-expiry.md): 19 of 230. It was not run on `61c892ed`. |

The script for switches has a successor, whose ioc comes half a second after the group answers again. It gets nothing from 7,000 accounts. That is weaker, by exactly the listed bug and that half second. `stress-many-switches-fire-late` has the same successor. Its original passed on `eb72b81e` only because the ioc was refused as `group_unreachable`, and was not run again.

## Changed rules

| Script | The rule now | What stands for it |
|---|---|---|
| `ledger5-reduction-lets-order-trade-on` fails, and so does its control. | A book runs each order whole, so a cancel or reduction behind it does not limit what it takes. The changelog says so. | `a_reduction_behind_an_order_that_takes_shrinks_only_what_is_left` pins the new rule exactly. Nothing keeps the old promise. |
| `ledger-delayed-cancel-all-miscounts` | `closed` leaves out iocs that filled completely, and `finished` lists them. The changelog lacked that, and now has it. | The port demands that the two add up to 4. |
| `api-repeat-called-different-action` | After pruning, a repeated edit says `pruned`, as in format 6. | The port accepts that for the two edits, and also demands that no repeat places an order. |

## Other ports

| Scripts | How |
|---|---|
| `known-two-actions-*`, `record-liar-slows-*`, `ledger-cancel-alls-freeze-*`, `ledger-delayed-cancels-crowd-*`, `ledger-full-streams-*`, `ledger6-fired-switch-*`, and the seven `stress5-*` that pile up requests | Their requests have marks. The first now also demands that an order rests. |
| `known-refused-retry-*`, `known-sound-try-*`, `known-uncited-order-*` | `prepare --seen` gets a read's `cite`. |
| `stress-cancel-all-starves-books` | A resting bid is answered by `Completed`. |
| `known-late-stream-gives-a-last-look` | The bid in the cut is a quote, since only that is answered at once. |
| `known-public-ready-confirms-accounts` | It searches more records, and guesses with the trade's time. It still fails on format 4. |
| `panel-crossed-book-clears-64-at-a-time` | The bid must fill within 10 s, against whichever asks. It still fails on format 2. A second scene lets the keeper notice the cut first, and demands the original's trades. |
| `order-one-wrong-witness-sets-the-time` | Both groups start together, and the wrong clock is wrong from the start. Unlike [an earlier port](870-a-fourth-reading.md#copies-whose-scenes-changed), it was seen to fail on format 2. |
| `python-pass-ends-by-wrong-group` | The clocks are 8 minutes behind, not 30. That outlasts a pass. At 30, both new groups took the earlier time. |
| `panel-handovers-fill-the-panel`, `panel-oversize-decision-splits-a-sweep` | They turn off the gap between handovers, so they do not test its default. The second took over half an hour, and was not run on `61c892ed`. |
| `known5-k101-*`, `known5-k22-*`, `ops5-status-cannot-show-*`, `ops5-withdraw-*`, `outside5-stop-is-lost-*`, `outside6-new-gateway-*` | They go from format 6 to 7. Format 5 cannot stage 7, and the clients do not serve it: there the new FIX gateway still leaves an order Pending New. |
| `ops5-damaged-label-*`, `ops5-latecomer-*`, `outside5-new-config-*` | They wait for rules 7, from formats 4 and 6. |

Six more start from format 1, 2 or 4, and pass as written. Two of them, `ops-upgrade-discards-own-log` and `panel-kb1-*`, also pass from format 6.

### For Python on the core

| Scripts | How |
|---|---|
| `clients5-ccxt-order-placed-*`, `clients5-order-cancelled-*`, `python-example-maker-*`, `python-one-denial-*`, `python-sealed-order-*`, `python-slow-broker-*`, and the listed `known5-k74-*` | Their false brokers spoke HTTP. They now use the session proxy of the Python tests. |
| `python-broker-error-becomes-yours` | The bad reply also meets a session's handshake. |
| `outside-python-pass-opens-whole-account` | The broker tries each pass that it has seen on another asset's balance, and gets `bad_pass`. |
| `clients5-ccxt-watch-stuck-*`, two `clients5-repeated-edit-*`, `outside6-raised-retention-*` | A `Fate` no longer has the answer's place, which their set-up read. |
| `known5-k76-*` | `submit` gives a transfer's id, where it gave an `Answer`. |

Scripts that use the old client's encoder as a tool against peers keep that client, and so does `record-python-seal-shows-key`, whose successor is `python-sealed-order-shows-key`. With `seal=True` no order shows its key. But after each one, both clients fetch a record with a pass that names the key, and the new one does so in the same session. So a broker can tell whose later orders are.

### `record5-check`

This one sends every kind of request under faults, and judges the record by a model of its own, which was of format 6. The port follows D8, D11, D12, D13 and O8, and is looser in three ways:

- Its checks of priority are reported and not counted, since it cannot see picks, held offers or offers that are set aside. The audit (D23) and [the checker](1030-checking-the-one-book-from-outside.md) judge those. About twenty cases that were read each fitted one of these, a pick that had yet to be claimed, or a fill that failed, though not all were proved to.
- A stop's offers must close, and the stop must list their later trades. They need not leave the book at once.
- Its Python traders use the old client.

Every counted check holds for five records of `eb72b81e`, with 48,000 actions and 45 faults, but the model was ported against those. Of five runs on `61c892ed`, four passed and one failed. In that one the model had an edit count 6 lots, where the ledger counted 7. The model's first port added up only the lots that history showed as taken or reserved, and a pick shows later. Another check confirmed that the old order had traded at least 7. The model now demands that an edit counts exactly what its old order traded in the end, or closes as `contended`. The failed record was not kept. The last two runs, one with its seed, and the five older records pass that check.

## Not run

| Script | Why |
|---|---|
| `record-check` | It had already lost its Python client before format 6's release. `record5-check` succeeded it, but checks no signatures. |
| `stress-kb14-pause-refuses` | It needs seven cores. |

## A second reading of the ports

A reader who wrote none of them compared each changed script and shared file with its original, and read the last logs of thirteen. Nothing was run again.

### Weakened

| Script | What it no longer shows |
|---|---|
| `python-pass-ends-by-wrong-group` | **Its fault was made smaller after it had failed.** With 30 minutes it said twice that the healthy group's own time was wrong, which G5 does not allow. That is now [a known issue](bugs/new-group-takes-one-groups-time.md). With 8 minutes it still tests the date of a pass. |
| `python-broker-error-becomes-yours` | Its proxy cannot carry a session. So the client meets a failed handshake, and never a bad reply to an order that has run. |
| `clients5-ccxt-order-placed-after-its-cancel` | The look-up may fail for 20 s, which no rule allowed. Nothing may fill, as before. The wait has been mended, and the old form was not run again. |
| `outside-python-pass-opens-whole-account` | It tries the passes of reads on another balance, and no longer on history. No control shows that the unchanged message is served. |
| `python-one-denial-empties-history` | Candles are now a certified read, so one of its four calls meets no denial. |
| `record5-check` | See below. |

`record5-check` is looser in more ways than the three above:

- It does not count a session's switch that fires late. In its place, no offer may be claimed 4.5 s after, unless there was a fault.
- It does not count the price of a match between resting offers, nor an ioc that misses an offer beside a fault.
- A bid need not be live when its claim is granted, and no time bounds that.
- A reduction may cancel an order with one lot more left, and an offer must have stood 300 ms longer for an ioc to be owed it.
- A fok may complete with nothing, if it ended an own offer.

The first and the last have written rules, the price follows the keeper's order, and the third follows from D14. The reader found no rule for the margins. Its checks of money, of running once and of an edit's count are as strict or stricter. **So its passing says nothing about priority.**

### Weaker, but justified by a written rule

| Scripts | The rule | What remains |
|---|---|---|
| The two successors for switches | D13, and a known issue | Format 6 kept the old promise. The original stays, as a listed failure. |
| `ledger5-reduction-lets-order-trade-on` | The changelog | It was not changed, and fails. A promise was withdrawn. |
| `clients5-order-cancelled-in-overload-looks-open` | O17: a bar leaves an order that has come to rest. | **It passes for nothing.** The order stayed open, so there was no cancel to misreport. |
| `ledger-delayed-cancel-all-miscounts` | The changelog | That line was written after the script had failed. The sum and the list are both exact. |
| `api-repeat-called-different-action` | The changelog of 0.6.0 | Its control still demands the first answer. |
| `panel-crossed-book-clears-64-at-a-time` | The keeper's order decides which side is the later. | The second scene demands the original's trades. |
| `record-python-seal-shows-key` | | It tests only the old client. Its successor prints the later reads that name the key, and does not fail for them. That is now a known issue. |

### As strict, or stricter

All others are: the marks and citations, the quote in a cut, the count of resting bids, the wrong witness, the gap between handovers, the remaining proxies, and the move from rules 6 to 7. `known-two-actions-one-answer`, `known-public-ready-confirms-accounts` and `python-example-maker-leaves-quotes` are stricter. The scripts that were moved to the newest step test that step, and no longer the one in which their bug lay.

Only three ports are reported to fail on a build that has their bug. The runner picks the old Python client by a search of each script's text. That gives it to 23, whose names all point at peers or brokers but for `record-python-seal-shows-key`.
