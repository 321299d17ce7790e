# A second reading of changed checks

No promise, checker or fault test may be changed to match a failing run, and a wrong test is replaced by one as strict. A reader who wrote none of them read the changes from `84e64642` to `f6068fb6`, with Python on the core (`026454a3`) and changes of keys (`9ec719dd`). The verdicts come from reading. Only the first two rows were also run, on `43c89943`.

## Not acceptable

Both were in the trial of [Python on the core](1330-python-on-the-core.md). It has since restored both cases, and nobody has read that.

| Change | Why | What would mend it |
|---|---|---|
| `test_liars_do_not_outvote_a_slow_broker` has three liars that say `private`, where it had seven. Its entry 1330 and 1331 do not say so. | The core believes more denials than there are groups. That was [tried before and rejected](bugs/silent-broker-bars-an-expired-keys-cancel.md), because this very case failed. It fails again, in 3 runs of 3. The manual still says that one honest broker is enough, until `timeout`. Two liars also outvote an honest broker that takes 7 s, since the core waits 5. | Restore the case. Say `Private` early only when every broker has said so or is down. |
| `test_liars_do_not_outvote_a_broker_that_fails_at_first` has its honest broker fail once, where it failed for 0.5 s. | It is listed as the same test. By 1330 even this form fails at times, and the known issues do not list that. Busy for 0.5 s, the honest broker loses to two liars. With no liars that read is `Unavailable` after 0.2 s. | Restore the 0.5 s, and ask a busy broker again until `timeout`. |

## Weaker, but justified

| Change | What justifies it | What remains |
|---|---|---|
| D14: an ask is picked, and no longer dated, before its expiry. Four expected failures became tests of `prove limit`. | The wording was never released. The pick is the moment that matters, and a proof now checks it, with forged histories on both sides. | This did change a rule after a failing script. The changelog says so. A plain certificate cannot show the pick. |
| "Best offer first" excuses an offer that a waiting edit holds. | D12 already said that later orders pass those. It is forged on both sides. | The checker now passes [an open bug](bugs/held-offer-is-passed-for-nothing.md). The promise of price-time priority should name this exception. |
| An order has expired if its keeper's clock said so. | `the_earlier_clock_ends_a_bid` is older. The keeper's certified time must have reached the expiry. | |
| "Offers stay fillable" excuses an offer that its owner's order passed. | D8 and D18. It needs a fault, a listing and no later trade, and each is forged. | |
| "Answers tell all" takes any reason for an edit that does not stay, and needs no close of one that was never placed. | D12 and D18. Another check judges reasons. | The record showed only `would_take`. |
| The audit accepts picks whose claim is refused as `malformed` or `overloaded`. | A sound keeper was blamed. The picks are still replayed, and must come back. | Neither reason is verified, and no forged record stands beside the honest one. |
| The audit accepts a self-trade's end from before an upgrade, and an edit that holds from a healing. | D25 and D12. The first needs either group's earlier word, and is forged. | |
| A pruned edit's repeat may say `pruned`. | That rule is older. A third command must still say `repeat`, and all must name the first order. | |
| The harness adds `--allow-pause` when told to. Scenes of guards go on until one try works. | The manual, and a check that had nothing to judge. No limit or seed changed. | |
| The expected failure for a bid from a cut of 120 ms became a test of a saved bid. | Priority is promised only from an order's answer. | |
| Seed 8135273 must pass, and is no longer an expected failure. | It passes. A draft had made seed 9244758 an expected failure in its place, which was not acceptable and did not land. | The bug is open with no test, though the known issues still say that it has one. |
| Python's tests of retired keys, padded answers, a broker that repeats itself, and brokers that deny a group's reach | That code is the core's now, and Rust tests cover the subjects. | They are not the same tests. The padded answer's cover sends forgeries, not genuine records. The cancel's cover meets one overloaded broker, not two liars beside an honest one. No Python test has retired keys lie. |

## As strict, or stricter

| Change | Remark |
|---|---|
| D16, with the checker, the audit, the naive book and the judge of races | One rule replaces three, and allows one taker. Forged records changed sides with it. The judge's old rule was replaced, and not kept as an alternative. It does change who gets lots that come back, for a reason that holds without the failing runs. |
| The checker's edit that is in doubt, and its holds in their turn | Each corrects the model, and is forged on both sides. |
| The audit's excuse for a reduced bid | Narrower |
| The liar's cancel: one scene replaces 400 seeds | The expected failure no longer rests on luck, and `sim --fairness` has four more rows. |
| Expected failures that became tests, in `healings`, `turns`, `upgrades`, `instant` and `surge` | They keep their assertions, but for one premise: a sweep's rival must fill nothing, where nobody might trade. |
| The simulator spends each trade once | It had spent one twice. |
| The staging of Python's upgrade, the order of bids in `shares`, and the dates in `false_sender` | Only the set-up changed. |
| `orders_share_a_frame_*`, and `a_false_warning_*` | Every old value is still asserted. |
| Changes of keys, in the promises and the checker | Additions. The checker rejects the new cause of a close. |
| Python's tests of pruned history, a silent broker, redirects, old readings and a full disk | The covers have the same cases or close ones, and the first two now use real sessions. Two deniers beside a broker that is down give `Unavailable`, as 1330 says. |

## Two later changes

Another reader, who wrote neither, read these.

| Change | Verdict |
|---|---|
| The simulator accepts a granted key's order that stops as `self_trade`, beside a crossing order of another signer that rests | Weaker, but D8 says so. It has a true run beside it, and no forged one. |
| ["Best offer first" accepts a sale that ran before a saved bid came](1202-a-sale-ahead-of-saved-bids.md), and was told `group_unreachable` | Weaker, but D5 says so. It needs the keeper's commits to show the order of the two, and is forged on both sides. |

## Not read

About 70 of the 93 deleted Python tests, and most of the Python tests that were ported. In the audit: parts of its fingerprints of retries, and of its checks of changes of keys. The vectors.
