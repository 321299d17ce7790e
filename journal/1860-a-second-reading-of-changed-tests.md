# A second reading of the changed tests and promises

## The problem

No test, checker or promise may be changed to match a failing run. A wrong test is replaced by one as strict, and someone who did not write the change checks it. This is that check, of `453f13a7` to `576ca60c`. It was all done by reading. Nothing was built or run, so every figure is its author's.

**One limit was loosened to match a run: the courier's 2%.** Three promises are narrower, each for a stated reason. Four new excuses are wider than the rules behind them.

## Promises

Only the switch's line of [the promises](../docs/promises.md) has changed. The others are in the manual.

| Promise | Verdict | Why |
|---|---|---|
| The switch | As strict | It is stronger. Only a short switch keeps the old wait. In return, a taker is "earlier" by its escrow, and no longer by its sending. |
| DISK6, keys with no funds push nothing out | As strict | The 1 GiB had already left the manual, in `b225327c`. What lasts used to count against a retention, and now lies on top of it, in up to half of the spare room. |
| DISK7, a short group still serves takes and cancels | Looser, with a sound reason | Takes, and the cancels of owners with no funds, end at half the reserve. No finite disk could keep the old promise, and members stopped instead ([1820](1820-what-a-flood-may-cost.md)). The rest is still broken by a funded key's idle cancels, which has an expected failure. |
| S1, an order waits for its funds | Looser, with a sound reason | Such waits let a stranger write lasting history without end. But a stranger can now have an honest order refused as `in_doubt`. K9 says so, and [S1](../docs/protocol/orders.md#s1-funds) itself does not. |
| LINK1, a lossy link moves to UDP | Looser, with a sound reason | It takes two losses in 10 s and a third in the trial, since one loss gave couriers to sound links. It also no longer holds behind a NAT that forwards only TCP, or with a peer of format 7. The manual's table for 5% of loss is of the old courier, and two scripts [still fail](1740-a-link-chooses-its-way.md#the-scripts), as their controls do. |
| EDIT7, a waiting edit is placed even after a halt or revocation | As strict | It is reversed on purpose, as [a fix](1701-a-veto-for-a-waiting-edit.md). |

## The courier's limit

**`a_sender_fills_a_narrow_line_and_yields_to_it` is looser to match a run.** With a queue of 80 ms it allowed 2% dropped, and now allows 3%. Nobody says that the test was wrong. [The bug's entry](bugs/courier-misjudges-its-line.md) says that the new code drops more, "so" the test allows that. Asking for 80% of the line in place of 70% does not make up for it, since a sender that yields less also carries more. And [1740](1740-a-link-chooses-its-way.md) gives 1.8% for this segment while other details still changed, so 2% may be within reach.

The harm is small, since a real link leaves a full line for TCP, and the change was owned up to. The remedy is to meet 2% again, or to keep 2% as an expected failure beside the 3%.

## The soak's disks

**Looking every second is looser, with a sound reason.** It was changed after a failure, and the same run then passed. But the old measure was wrong: it gave 192 KB for a quarter whose peak was 211. The bound is still a fifth, and the new looks include the old.

The better measure shows something, though. The peaks by quarter are 209, 211, 221 and 247 KB, where 253 would fail. That is a rise which quickens, in a test that is meant to show a disk levelling off. It is said to be there without these changes too. It is not traced, and no other entry records it. A run of two hours would tell.

## The checkers' new excuses

| Excuse | Verdict | Why |
|---|---|---|
| The judge's `is_vetoed` | Looser, with a sound reason, but too wide | D12 lets a switch veto an edit. The excuse holds in every kind of race, and any cancel, reduction or cancel-all that names the edit will do. It should ask for a firing. |
| `contended` for a take of a quote | Looser, with a sound reason | The sender already gave that answer for a bid on its way. The judge still needs a moment at which the quote was not in the book, and only the new races have quotes. [The refusals](../docs/refusals.md) do not list this cause. |
| 250 ms for an edit, and a fence for an ask | Looser, with a sound reason, but too wide | They are D8's new waits. The checker allows all 250 ms even once the edit crosses nothing. It also allows them to a post-only edit that loses its turn beside a *stranger's* offer, which D8 does not. The rest of "waits have causes" is stricter. |
| `already_filled` in `record9_judge.py` | Looser, with a sound reason | ORD3 counts what earlier orders traded. It looks back only past edits that were never placed, were still unanswered and had no `full_size`. It now also needs one market. |
| The checker's `Vetoed`, which its author did not list | Looser, with a sound reason, but too wide | It believes the keeper. Any stop or setting of the owner's, at any time, then explains `stopped`, and any granted key explains `not_authorised`. The audit also believes a keeper about its asks. |
| A switch's stop needs no delay or fence, also not listed | Looser, with a sound reason, but too wide | That is D13. But the checker believes the time that the stop carries, and never asks whether the switch was set long enough before. The ledger's tests in `lapses.rs` do. |
| `meets_a_known_issue`, also not listed | New, so nothing is loosened | It excuses a whole race with a fault, and nothing limits how many. So `cuts_and_pauses_cost_no_order_its_price_or_turn` shows less than its name says. |

The checker may also raise a false flag. Its causes for an edit that places nothing, in `refusals.rs`, lack `market_halted` and a session's switch. Both are now true causes.

## The other tests

| Test | Verdict | Why |
|---|---|---|
| `a_member_that_returns_does_not_wait_…` | Looser, with a sound reason | The mate goes at 150 ms, and not at 20. The old case still waits 3 s, and has no test now. It cannot be told from a paused mate, which safety must wait for. The second of slack is gone. |
| `no_order_trades_past_size_whose_fill_then_aborts` | Looser, with a sound reason | The expected failure wanted a trade at the better price. This accepts no trade, as `fill_aborted` ([1721](1721-later-fills-fail-too.md)). Its control, with nothing held, is gone. |
| `a_saved_bid_that_crosses_nothing_…` | Looser, with a sound reason | The same input now expects 100, where it was 98. The book stays down for the edit, and cancels run in an outage. The old result is still checked with no cancel. |
| `one_that_is_not_renewed_passes_no_earlier_order` | Looser, with a sound reason | An order that is sent 1 to 5 ms before the time no longer fills, as the switch's new promise demands. Both sides of the line are checked. |
| Another program's `resolve` of a lost repeat | Looser, with a sound reason | It expects `RetryTooOld`, and not the first answer. That program cannot know the client id, and the answer is no longer false. |
| `sound_groups`, in the command's tests | Looser, with a sound reason | It allows slow disks, which a shared machine has, and nothing else. One test still needs that finding to clear. |
| `the_stream_of_a_lossy_link_is_used_…` | Looser, with a sound reason | It has no upper limit on the bytes, since trials have replaced the keep-alive. |
| The four tests of a vetoed edit; the cancel by a refused edit's id; the two of reductions; the 4,500 ms switch | As strict | Each expects one exact result, by the new rule. |
| `false_keeper`'s picks; the edit that gives up on a later fill; the strangers' revocation | As strict | The first refuses more, the second keeps its assertions, and the third asks more. |
| The courier's clean line, its third lost, and its three former expected failures; the node's marks | As strict | That an idle link has no timer is now checked in `choosing.rs`. |
| The spare that is far behind, and its script | As strict | The old test now checks nothing once the spare is not ready, but a new one covers that. The lighter script failed before the fix, which the heavier did not on busy cores. |
| The switch that fires early; `signal_btc`; the simulator's reminders and `check_own_offers` | As strict | They ask as much, or more. |
| The statement with its note cut; the retry that is not sent; the upgrade's fixture; the read that names a group; the auditor's advice | As strict | Likewise. |
| `record9-sale-is-refused-for-a-cancelled-bid` | As strict | `completed` with resting lots does rest, and `self_trade` still fails. |

## Not reached

- The changes to the audit's own rules, and to the book's naive model and random test.
- The checker's `state.rs` and `line.rs`, beyond the excuses above, and the new `what_has_lasted` of the judge. These were only skimmed.
- Whether the three planted bugs whose patches changed are still caught, and the bytes of the vectors.
- The rest of the `record9` checker, which [1841](1841-a-second-reading-of-the-recorded-load.md) has read.
