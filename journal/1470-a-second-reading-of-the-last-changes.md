# A second reading of the last changes to format 7

No promise, checker or fault test may be changed to match a failing run, and a wrong test is replaced by one as strict. A reader who wrote none of them read the changes from `eb72b81e` to `179b9691`. Those are the wait for a holder, bars with a client id, the valve, Python on the core, and the rewritten manual. The verdicts come from reading, except where a run is named.

## Weakened, and now restored

The port of Python's tests dropped these without saying so in [1330](1330-python-on-the-core.md) or [1331](1331-pythons-deleted-tests.md). The last row is the valve's. Each was put back and run, and passes. None was also run against a planted fault.

| Test | What was lost | Now |
|---|---|---|
| Two in `test_ccxt_edit_retry` | The timeout after the healing went from 4 s to 30. With 4 s the first fails. | 4 s again, and the liar ends its sessions when it heals |
| `test_a_hidden_key_is_in_no_call_before_its_order_has_a_place` | It looked only at calls up to the last seal. The old leak was in the question about the seal's fate, which comes later. | A second test holds the seal back for good, and looks at every call |
| `test_a_stop_follows_its_symbol_to_the_successor` | The case with no lease. And `Unavailable` passed, where only `OutcomeUnknown` is true. | Both are back |
| `test_a_maker_has_its_own_trades…` | Nothing showed that its search for a stranger's key could find any key. | It must find the taker's |
| `test_candles_and_the_ticker…` | Certified candles were no longer compared with built ones. | One of each is |
| `a_foremost_input_stays_in_the_next_block_when_its_share_is_cut`, in `replica` | It went with the shares, and no test had a cancel pass a closed valve. | `a_cancel_is_in_the_next_block…` does |

The first row's comment blamed a pause before dialling again, but that is 2 s at most. The liar had dropped the Welcome of a new session, for which a client waits 8 s. After silences of 1, 3, 5, 8, 9, 14 and 20 s, a client with only that broker had its next answer in 0.01, 0.01, 7.4, 4.3, 3.4, 6.8 and 0.9 s. A broker that is only paused sends its Welcome late, so this should need one that drops it.

The test of candles also counted a second copy of a slow read as a third read, and so failed on a busy machine. It now counts ids.

## Weakened, and not restored

| Test | What is no longer tested |
|---|---|
| `a_hitch_or_a_slow_spell_makes_no_order_of_the_usual_load_wait_for_room` | **The valve fails it, and it was replaced by a weaker one.** After a hitch of 0.8 s, orders may now wait at brokers. The whole backlog must still fall as fast, with nobody refused. No promise covered this, and [the manual](../docs/protocol/gossip.md#overload) has the new rule. |
| `test_its_refused_retry_is_not_called_safe_to_sign_anew` | When it was run, both tries ended unsent, so it never reached the case in its name. |
| `test_a_share_waits_for_no_silent_broker_and_is_never_anothers` | The liar now only denies the fill, and offers no share in its place. `a_share_cannot_pass_for_the_fill_in_an_answer` covers answers, but not `fetch_fill`. |
| `test_a_huge_ioc_has_totals_and_pages_of_trades` | Paged trades are no longer checked against the order's limit, by the test or by `fetch_order_trades`. They still come from certified history. |
| `test_candles_and_the_ticker…` | Kept and built candles joined in one list, as after an upgrade |
| `test_the_last_trade_is_found_behind_any_number_of_quotes…` | It had 1,500 changes of the book, and now has 300 orders. The code has no bound. |
| `test_a_stale_take_is_refused_early_but_never_one_that_filled` | It resolves the winner, where it sent it again. |
| `test_a_maker_has_its_own_trades…`, `test_only_its_own_keys…`, `test_each_proof_holds…` | A changed share, a public proof that lacks a record, and strangers' keys in a maker's history. A proof is cut by whole extracts, and no longer by records. |
| `test_nor_is_it_denied_over_bare_http` | An order that shares a request with a cancel by client id |

1330 and 1331 own up to others, such as a home that is 0.9 s ahead where it was 3 minutes. For that one, the code goes by no clock at all. One of them was tried in its old form: an order that must look its asset up is no longer refused as `stopped` by a later stop. It runs and is then closed, which keeps the promise.

## Weaker, but justified

| Change | What justifies it | What remains |
|---|---|---|
| The audit, the checker's "waits have causes" and the naive book accept a wait for a holder | D12 and D15 | The checker has forged records on both sides. The audit has none, allows a wait for any hidden lots, and does not demand one. |
| `a_replacement_that_takes_holds_up_no_later_order…` allows the market's delay | That case was [the bug](bugs/held-offer-is-passed-for-nothing.md). | Takers wait longer. |
| Three races with no explanation are an expected failure | The judge is unchanged, and the known issues list them. | **The wait for a holder brought this wrong answer,** in 3 of 100,000 races. |
| The audit takes an edit for given up before its answer says so | D18 | No forged record stands beside it. |
| The simulator excuses an unsent order that its own client cancelled within 250 ms | No broker had refused it. With the cancel left out, it is admitted in under 100 ms. | This reader asked that it also have met no overload. That was wrong: being unsent sets that flag. |
| The simulator accepts `MayHaveRun` for a try with no record | O17 | It does not check that an earlier try could have run. |
| "Books keep real time" skips resting orders in a record made beside a replay | Such a record has no commits. It is forged on both sides. | No book is followed beside a replay. |
| `a_failovers_queue_refuses_no_order…` has waits twice as long, and reaches full pressure a second later | The manual's new 100% | |
| `one_routes_word…` has 5 actions under way, where it had 10 | A window's first burst is now 8. The assertions are the same. | |
| With no lease, a cancel's own group must answer the survey | That group must answer for the cancel to run at all. | |

## As strict, or stricter

- The checker's "holds are kept" and "best offer first" now catch an order that does without held lots.
- Expected failures became tests in `turns`, `crowds` and `test_lost_retries`.
- The expected failure for slow cancels in a surge began to pass at its one rate. It now takes the worst of three, and still fails.
- `crowds` now has an order whose caller chose its id barred. The old test's second half stands by itself.
- The test of a silent broker that demanded 5 s had demanded [the bug](1430-a-broker-that-is-down-is-heard-out.md).
- Both cases that [1353](1353-a-second-reading-of-changed-checks.md) refused are back, with more liars and longer delays beside them.
- No other limit, load or seed changed in the simulator's surges and drills. But [the valve's constants were picked so that two pass](1251-a-valve.md), and its own tests in `drill::hub` were written around its results.

## The manual

The promises, the page on fairness, the privacy rules and every page of the protocol were compared with their old text, rule by rule. These were put right:

| Was | Had become |
|---|---|
| Nothing is evicted for want of room. | No *order* is. |
| D15: an ioc or take that would get nothing but for held lots waits for them. | Left out, though the code still does so for a later holder |
| O10: a refused action has changed nothing. | A trader "must be able to assume" so. |
| V7: an older broker's denial is not final. | Left out |
| Python: one honest broker is enough. | Enough "to trade" |

One promise is truly narrower. Python now uses only the first 16 URLs, so the honest broker must be among those. The changelog had not said so, and now does.

## What the Python tests missed

An outside tester later found faults in the port that no test had shown, such as a repeated edit that fails while one broker is down. So the restored cases' passing is no proof that the port lost nothing.

## After `179b9691`

Another reader, who also wrote none of it, read the later changes to code, tests and checks, and the checker's change in `b6ab8c2c`. Nothing was compiled or run. **No fault test's limits, timing, load or seed were changed to make it pass.**

| Change to a test or check | Verdict |
|---|---|
| "Books keep real time" beside a replay | Justified, as above. The recorder sets the flag that skips it, and other checks already go by that flag. |
| The expected failure for a step in latency has 100 ms, where it had 50. | Justified. The fault grew, to the size at which it was found, and the bug stays listed. Nothing pins that 50 ms now passes. |
| The audit's test of a folder that is absent | Stricter. It had demanded the false message. It now demands that of a folder with no history, and that an absent one hides no other group's loss. |
| `status` beside two rebuilt members | Stricter: it must now succeed. |
| [Longer beats between sites](1411-longer-beats-under-strain.md) | No test changed. But the form was chosen because two drills pass with it, and they fail by under 6% with its neighbours. So their passing says little about it. |
| A helping thread on two cores | No test changed. Its results keep their order, and the caller never waits for a thread that has not begun. |

In the clients' fixes, the reader found no way in which "don't know" becomes "no" or "safe to sign anew", or one peer's word becomes final.

| Fix | What it rests on | What remains |
|---|---|---|
| The repeat of an edit | The ledger's answer on who holds the client id, and that action's request | Any refusal of that question counts as "nobody". The ledger then still judges the edit, so it cannot run twice. |
| The claims on an offer | A certified fate, or a complete proof. Otherwise it searches as before. | |
| An order's receipt | A certified fate or answer | For an order that has yet to arrive, Python raises `NotKept`, as it did, though nothing was deleted. A refused order that has a receipt gives it or none, by which read ends first. |
| A broker with no seat moves a session | It only closes the socket. | A slow group, or one caller's repeats, also move sessions away from a healthy peer. |
| One busy broker, and a new name | They only ask for longer. | |
| `status` | A certified read | |
| The audit's "cannot tell" | It still exits 1. | |
| A market order's price | A read after the call. The page signs the tighter of that and what it showed. | A limit order's preview can still be old. |
| A FIX basket | Verified reads | A price may be 1.25 s old at its order's turn, where the code had allowed 0.25 s. Its tests use made-up reads. |

That reader also judged [the ports of the earlier testers' scripts](1450-the-earlier-testers-scripts.md#a-second-reading-of-the-ports), and put the losses above that a user can meet into the known issues.

## Not read

The vectors, and about 75 of the 93 deleted Python tests, with the Rust tests that are said to cover them. Tests that are only new were mostly skimmed.
