# A second reading of the last changed tests and promises

## The problem

No test, checker or promise may be changed to match a failing run. A wrong test is replaced by one as strict, and someone who did not write the change checks it. This is that check, of `d631d1ef` to `adb244af`. It was all done by reading. Nothing was built or run, so every figure is its author's.

**Two things were loosened to match a run: a surge's 500 ms, and a sentence of O8.** Three more were changed after a failure, for sound reasons. Several promises are narrower. The outside checker lags three new rules, and can raise false flags.

## Looser to match a run

**A test that passed is now an expected failure.** On format 6's processors, `two_seconds_after_a_greater_surge_waits_are_short_again` gave 609 ms against 500, once two fixes for overload were both in. Its rates and limit are unchanged, its other assertions still count, and [the bug](bugs/surge-leaves-windows-narrow.md) is old and owned up to. But nobody says that the test was wrong, and any wait at all now passes at those rates. The remedy is to fix the tail, or to keep a passing limit beside the expected failure.

**O8 now says that `Stopped` lists the fills "that its group has opened or granted".** It had said the fills that are under way. A new check of the audit flagged a sweep that had reserved an offer and was not listed. The check and the sentence were then changed, and the ledger was not ([1960](1960-the-checks-that-were-put-back.md)). The harm is small. The stop's answer still lists the trade, so ORD12 holds, and the audit had not checked this list at all since format 7.

## Changed after a failure, for a sound reason

| Test | Verdict | Why |
|---|---|---|
| `assert_most_fill_at_three_times` | As strict | It was rewritten after the old form failed on its author's change, which [1981](1981-the-tests-of-overload-on-many-seeds.md) does not say. But it was [already known](bugs/too-few-takers-fill-in-a-surge.md) to pass by luck, since its calm run was the worst of seven. The runs that passed the old form would fail the new one, with 255 and 264 against 266. A single surge may now be under 70%, and the worst is at about 67%. No test shows that. |
| The soak's disks | Looser, with a sound reason | The candles grow for 25 hours by design, and with three of them the old measure is level. The ledger's bound is tighter in bytes. But the checkpoints' own size is no longer bounded. It only sets the log's limit, so a leak there would make the log's share *fall*. Only the heap of the whole network would show it. Nor must the log keep within that limit: it is at 2.7 to 2.9 times that. |
| The checker's `alone_by` | Looser, with a sound reason, but too wide | F6 does leave a group's stalls out of D18's wait. But F6 counts from when a commit was due, and the checker from the commit before. A quiet group in a cut commits about every 500 ms, so all its gaps could count as stalls, and the 4.5 s would never end. It also covers asks, which do not wait under D18. |

## Promises

One line of [the promises](../docs/promises.md) has changed. The others are in the manual.

| Promise | Verdict | Why |
|---|---|---|
| RUST1, a watched book is at most 2.5 s behind, "or says that it may not be" | Looser, with a sound reason | No client can keep up while no broker answers, and the mark is a real fix. **It is still false for FIX,** which has no mark. Its test allows 5 s, as the expected failure did. |
| DISK7, cancels go on in a short group | Looser, with a sound reason | In the last quarter of a reserve, cancels that find nothing are refused. Members used to stop instead. |
| ORD26, an armed switch can always be renewed | Looser, with a sound reason | Not in that last quarter, so it fires. [B4](../docs/protocol/orders.md#b4-shares) still says "always". |
| ORD5, offers expire on time | Looser, with a sound reason | An ask with under a round trip to live is refused, and a fast sender's clock ends asks early. In return no trade is dated after an expiry (BOOK14). |
| BRK2, a seatless broker turns to other peers | Looser, with a sound reason | With `--via` it keeps to those, for privacy. So does a client with `--broker`. A list of one now has no failover. |
| NAME4, a cancel by client id | Looser, with a sound reason | With a market, it bars tries only in those two assets' markets. Beside a silent group it ends one of two orders, where it could end both. But the client that placed one does so after 1 s, and not 9. |
| L8, a stop leaves out a newcomer where its key has no grant | Looser, with a sound reason | After an upgrade it can fail there instead, since that key may be a revoked one. |
| DISK1, a failed write stops the peer | Looser, with a sound reason | A checkpoint that has no room is left out, and the log is kept. The promises' last line still says any failed write. |
| DISK6, the oldest files go past a retention | Looser, with a sound reason | Pruning can lag while the disk has room. The other way lost history. |
| FILL4, FILL5, OPS11 and OPS16 | The same words, at a cost | Rival sweeps are [slower and more often refused](1900-no-sweep-passes.md). Takers [wait 38 ms longer](1902-claims-follow-the-keepers-fills.md), and the figures on peers are from before that. |
| ORD2, BOOK11, BOOK14 to BOOK16, S1, and a spare's readiness | As strict | Each is stronger. |

## The checkers' new excuses

| Excuse | Verdict | Why |
|---|---|---|
| A last sale's lower fee, in the checker and the audit | Looser, with a sound reason, but too wide | Neither asks whether the account was emptied. So any sale may pay up to a step of size less in fees. |
| `Time` in a book, which nobody listed | Looser, with a sound reason, but too wide | The audit believes the keeper for 10 minutes, and the checker's book altogether. So the audit passes a keeper that ends offers that much early, and [its page](../docs/audit.md) does not say so. `Heard(0)` is believed too. |
| A newcomer's switch fires on fewer words | Looser, with a sound reason, but too wide | That is L9. But one repeated call to each founder, at any time in history, excuses every firing. |
| The audit lets a bid be entered again | Looser, with a sound reason, but too wide | That is D18. It does not ask that the book had refused the bid. |
| `Heard(0)` ends the delays of a sender's ends, in the audit | Looser, with a sound reason | That is D18 too. The sender has already ended those bids. |
| The audit skips a filled order's entry, not listed | Looser, with a sound reason | It has nothing left to enter. |
| A stop counts only against later picks; an interim `Reduced`; a warned bid's wait; a switch's veto on either side; a setting that keeps its time | Looser, with a sound reason | Each follows its rule in D13 or D18. |
| `check_own_offers` goes by the first sending | Looser, with a sound reason | A repeat gets the first answer. |
| `unlisted` in `record10_judge.py` | Looser, with a sound reason | It is D12's new sentence, and the sum is still exact. But CORE8 is narrower by it: that answer counts trades which it does not list. |
| `--sites` leaves out two limits | New, so nothing is loosened | |
| Vetoes, stops' times, sweeps' ties, own offers, an edit's 250 ms and escrow, dates, and the judge's `is_vetoed` and `meets_a_known_issue` | As strict | All are narrower or gone, as [1860](1860-a-second-reading-of-changed-tests.md) asked. The three deleted tests were of a deleted excuse. |

## The other tests

| Test | Verdict | Why |
|---|---|---|
| The drill of a pause | As strict | It asks more: all is answered within 10 s, on eight seeds. |
| The drill of a short cut | As strict | It is an expected failure, and has 32 more seeds since its own stopped failing. Those have no run without the fault, so they could blame it wrongly. |
| The outbox's three tests, and `streams.rs` | As strict | No acknowledgement brings a repair now, for 99 values in place of two. The small batch after a lost one went with its rule. The bound of 8 is the same number. |
| The record cache's ageing | Looser, with a sound reason | It has 20 commits a second in place of one, since records now last 32 commits. A new test holds that number exactly. |
| The proofs of a late ask | Looser, with a sound reason | They need a doctored keeper now. The case of a fast sender is gone, though 0.7.0's histories can hold it. |
| `lots_that_came_back_…` | Looser, with a sound reason | Its ask now ranks behind the trade, by D16. It checks a saved bid instead. |
| The stop in a newcomer that has lost a revocation | Looser, with a sound reason | Its account now has an offer. With none, nothing is left to stop. |
| `record10-bid-on-its-way-…` | Looser, with a sound reason | A bid that is refused as `stopped` buys nothing late. |
| Python's thread that outlives `main` | Looser, with a sound reason | Its 2 s timeout had only cut the failure short. |
| The tests that now list several brokers, or roam | As strict | Their faults and assertions are the same. |
| The two reductions in a cut; shared client ids; the stream that cannot be kept fresh; the broker that drops a pass | As strict | Each expects one exact result, by the new rule. |
| The book's naive model and random test; the doctored expiry; the stalled switch; the hardest races; `faketime`; `record7-sale-…`; the other former expected failures | As strict | They ask as much, or more. |

## What may fail now and then

| Where | Why |
|---|---|
| The checker, on an ask that is refused as `expired` | It wants the expiry to have come, and the ledger now refuses a round trip sooner. A fifth of the checker's quotes have an expiry, from 100 ms on. A later change goes by the groups' distance, and no longer by a round trip that a stall has stretched. That makes a false flag rarer, but an ask that is held up until its last moments still raises one. |
| The checker, on an ask that a sender's clock ends | It allows the other group's time only for bids. |
| The checker, on a saved bid that is entered again | "Entered as signed" allows each order once. It takes a cut beside a sweep. |
| The surge's new expected failure | One rate of six shows it. Any change that deals the runs anew can make it pass, which fails the suite. The takers' 74% against 70% can tip too. |
| `test_a_late_half_makes_no_cross` | It wants the very next book to be the new one. A book now also comes again as old, if a read takes over 0.5 s. |
| `test_a_chain_of_edits_counts_…` | It orders two edits, a pick and a cut by sleeps of 50 to 500 ms. |

## Not reached

- The audit's rules were read as differences, and not against all of the manual.
- New tests that replace nothing were only skimmed. The bytes of the vectors were not read.
- Whether the checker always sees a book as down before `Heard(0)` ends a delay. If not, it flags that end as early.
- The rest of the `record10` checker, which [2041](2041-a-second-reading-of-the-last-checker.md) has read.
