# A second reading of proofs and changed checks

Someone who wrote none of the changes from `cdc15e2d` to `57f76be3` read their verdicts, and the diff of tests, checkers, the audit and the manual. Nothing was built or run, and wholly new tests were not reviewed.
Each promise counts in its earlier, stronger form. [721](721-a-second-reading-of-format-6s-tests.md) has the earlier reading, and [ten limits](bugs/limits-that-break-no-promise.md) were left to another.

## Called no bug

| Case | Agreed? | Why |
|---|---|---|
| [An order that waits for proceeds is passed](bugs/waiting-order-has-no-place.md) | **No** | This exception to priority was added after a failing run. Its file has a sound proof, so it is open by proof. |
| A replacement that comes to cross is passed | **No** | That exception was added so too. A place for every edit would mend it, at a cost. |
| [An ioc passes a better order with no answer yet](bugs/ioc-passes-offer-that-claims.md) | **No** | The brief makes an offer fillable from its receipt, and priority is by price and then receipt. That an instant exchange explains it meets only a weaker promise. |
| [Two appeals overtake each other](bugs/appeals-that-overtake-each-other.md) | **No** | The 10 s hold for any delays, and only random ones were tried. Those took 7.7 s without reaching the turns. No breach is shown, and none is ruled out. |
| A sweep through an over-faulted group settles in part | **No** | The brief voids only that group's asset. The argument covers its leg, and each sound leg alone. It does not show that two sound legs end alike. |
| A marked quote is jumped | Yes | No release promised otherwise, and its trader chose it. |
| A member lets its offer expire, or trades elsewhere | Yes | The brief allows both. A [switch that is left to lapse](bugs/lapsed-switch-passes-earlier-order.md) is another matter, and stays open. |
| [A fill under way outlives a switch](235-a-stop-lists-its-fills.md) | Yes | Format 4 allowed that too, and the brief lets nobody back out. The stop lists the fill. |
| [An expired key still cancels](bugs/expired-key-reads-by-reducing.md) | Yes | That is the promise, and a cancel's answer must say what filled. |
| [A retention frees too little](bugs/ops-retention-frees-no-space.md) | Yes | History was trimmed, and two members were still short. The refusal is then promised. |
| A refusal takes over a second in an overload | Yes | The promise is 2 s. Only a test asks for 1. |
| `Event::LateFill` misses fills | Yes | Nothing false is said, and the call that promises every fill reads history. |
| A wiped member waits beside two silent ones | Yes | That is three faults, and it costs only time. |
| A late job's result is taken for a newer one after a jump | Yes | Results are matched by epoch and round, and a jump never goes back. |

## Called open by proof

| Case | Does the proof hold? |
|---|---|
| [A group that is cut off keeps its locks](bugs/record-kb16-cut-off-keeps-locks.md) | Yes, once it has said Ready. Before that, and for a gtc that crosses nothing, it is a choice. |
| [Over-faulted groups split a fill](bugs/kb5-retired-keys-forge-an-appeal.md), or keep one in doubt | Yes, for this quorum and these marks. |
| A sound trade waits across two handovers | **No.** A second retirement waits for sweeps, and could wait for plain trades. The file itself says that the model then showed no such wait. |
| [The small side stops](bugs/small-side-stops-trading.md), and [a new client is deceived](251-a-lease-on-the-roster.md) | Yes, as long as members can be replaced while a group is away. |
| [Takers are refused after a healing](bugs/takers-are-refused-after-a-healing.md) | **Only for one round trip.** The wait for the next probe is a choice. |
| [A snapshot signs twice](bugs/kb6-snapshot-signs-twice.md) | **No.** Its file gives a protocol that prevents it. That was left for its cost, and not tried. |
| [A liar's block halts a replay of format 2](bugs/kb43-one-block-raises-the-rules.md) | **Only for rules that read blocks alone.** A replay could try both rules, and keep those that give the certified header. One other attempt did fail. |
| [A doubted disk beside a member that is gone](bugs/doubt-beside-a-gone-member-stops-the-group.md), and [a group with two certified pasts](bugs/ops-copy-back-signs-used-heights.md) | Yes. |
| [An offline check after a handover](bugs/one-handover-stops-an-offline-check.md), and [of a pruned commit](bugs/pruned-before-format-5-stops-verifying.md) | Yes. The stated reason, guesses, covers only old networks. For one founded in format 6 it is the fork that [640](640-no-guesses.md) leaves. |
| [A switch is late, or passes an order](621-a-switch-and-the-orders-around-its-time.md) | Yes. Two promises conflict. |
| [An invented height outlives a stop](bugs/invented-height-outlives-a-stop.md) | **Only for today's requests.** Citing a hash would end it, with an upgrade of all clients. |

## Loosened

| Check | What it no longer catches | What would put it back |
|---|---|---|
| Two tests in `replay_processes` | After a failure that was not repeated, they count cancels that were left out as sent. Any number of orders may go unsent with theirs. | Bound `left_out` and `unsent`. |
| The surge's 70% | The test's run fell from 69 to 62%, and the new floor was put under that, at 55. | Trace the fall. Until then, state 62. |
| The simulator's 10 s for an answer | After two seeds failed, a client with no first lease is excused while it reaches no quorum. That follows T3, but a lease needs fewer groups than a quorum. | Excuse it only while over half are out of reach. |

The test of three times the best rate still ends at its expected failure, which asks for a refusal in 1 s. Behind that is its check of recovery, which would fail, at 586 ms against 500. If the 1 s is no promise, that check should be the expected failure.

Two expected failures in `overtaking` had passed only because their scenes gained a fence. Their unfenced forms were put back after this reading.

## Following a recorded cost

- [No guesses](640-no-guesses.md): a fill's ten hops, a stream's four, and 13 messages a hop. The tests of forks, carried requests and undoing, and eleven planted bugs, went with their code.
- [Fences](600-every-market-is-fenced.md) and [places' prices](602-places-have-prices.md): the counts of commits and messages, fenced replays, and the audit's longer hold on a switch.
- [Ties](603-waits-that-cost-too-much.md): an ioc behind a fok is answered later, with the same result. Another scene sends its ioc before its sweep, so that both still reserve.
- [Pairing by escrow](601-pairing-by-escrow.md): the audit and the outside checker excuse a match by dates, in place of a waiting claim.
- A crowded group: the audit counts dropped requests towards its million ids. That count never falls, so keys with no funds can put it on its weaker rule for good.
- Python's three tests that now expect `HistoryAway`, a held-up cancel that a revocation bars, early reductions that wait, and the answer to a retry's cancel.
- An ended offer that is no longer listed, and a switch's arming that is now in its owner's history.

The ledger's judge of passing also excuses more, after two seeds failed: it dates an order that claims again by its escrow. [That test was wrong](bugs/retry-is-taken-for-a-later-order.md), since priority is by receipt. It takes that date from the ledger's own claim, where the receipt would be independent.

## As strict, or stricter

- The simulator's outages, races and long locks, and its check of sessions' switches.
- The outside checker's calm switches, sessions and bars, and its forged refusal, which now goes by id.
- The judge of races. It caps each excuse, and `RestsAcross` needs an order that made no claim, though no longer a match.
- The audit's older orders, closed reserves, late switches and ends before placing. Its "cannot tell" still exits 1.
- Replicas' check of every endorsement, the clock's tests among three groups, and the claim's 60 ms.
- The store's torn sync and pruning, the old host's start, and the twin that needs `--allow-faults`.
- Statements' cells, the reserve's tests, and the other expected failures that became plain tests.

## The manual

| Page | Change | Verdict |
|---|---|---|
| Orders, M | Two exceptions to an instant exchange became three. | **Narrowed.** A replacement may now end and be placed at two moments. That is an open bug, and so is the rest across an unheard order. |
| Trading | A switch should be "over 4.5 s", where promises.md says "4.5 s or more". O8 now lets one of just 4.5 s be late. | **Narrowed**, by 1 ms. |
| Proofs | A switch's renewals, and a session's switch, have no row in a statement. | **A newly stated exception** to leaving out no signed request. |
| G5, J8, J9, O5, O7, L8 | New waits and refusals. | Costs of fixes. |
| O11 | A read of a book does not wait for a later firing. | As strong. The read is still newer than its question. |

The audit's page had claimed to check that a match pairs in order of escrow. Pairing by price passes no offer, so it would get by. The page now says so.
