# What the one book still lacks

As of `c06c001c` the one book is built beside the old matching, and runs only in a network whose name begins with `one-book-`. `HARBOURLINE_ONE_BOOK=1` gives every new test network that name, so any suite can be run on it.
It has orders, cancels, edits, reductions, stops, switches, expiry, sweeps, the upgrade and an audit of its own. This entry lists what must be settled before it is the only matching. No user meets these yet, so `docs/known-issues.md` does not have them.

## How it has been tried

| By | Result |
|---|---|
| [Real peers against the baseline](975-the-one-books-first-runs.md) | A taker's p99 is 0.53 to 0.63 with edits, and 0.95 to 1.12 without. |
| [100,000 races against an instant exchange](969-judging-the-one-book.md) | 1.26% need the exception for an edit that takes. 10 were unexplained. |
| 2,000 simulator seeds, before [the mending](977-mending-the-one-book.md) | 1,988 passed. |
| `sim --fairness` | One row lost 4 races of 24. It has not been run since. |
| A tester who wrote none of it, on real peers at `a3251e98` | 80,221 actions and 76 faults broke no check of conservation, limits or running once. It found ten bugs, of which seven are fixed and one partly. |

The tester did not try FIX, CCXT, halts, upgrades, liars or clock steps. Nobody has tried the mending's own changes from outside.

## Open bugs

| What a trader sees | Expected failure |
|---|---|
| **A self-trade ends an offer with no fence and no delay**: 37 ms, in a market with a delay of 1,000. Format 6 guards against this, and it is the lost row of `sim --fairness`. | `book`, `known_issue_a_self_trade_*` |
| **An edit counts picks that then abort.** After a cut it shows 6 of 10 filled, though nothing traded. The simulator's `effects.rs` excuses this, and must stop. | `one_book::interplay` |
| **A post-only bid that was saved in a cut is closed** as `would_take`, by an ask that came 2 s later. | `one_book::interplay` |
| A reduction that overtook an edit, and shrank it, is refused. Race 1011035. | `one_book::instant` |
| A plain order holds lots while it waits for an edit that holds its owner's offer. That is a second exception to an instant exchange, in 9 races of 100,000. | `one_book::instant` |
| An edit hides the best offer at no risk, if a second account takes its old one. | `book`, `known_issue_an_edit_whose_old_*` |
| A gtc passes a sweep's lots at any price, after 2.25 s or past 1,024 waiters. | `book`, `known_issue_a_gtc_passes_*` |
| 256 large foks that fail fill a commit, since a trader has no share of its budget. | `book`, `piles` |
| A failing sweep can put its market down. Stops pile up without bound for a keeper that is away. | `one_book::interplay` |
| A take of a bid in the wrong market says `offer_gone`. | `one_book::answers` |
| An order that is taken and closed before its answer counts trades that the answer does not list. | None |
| A gtc bid that is answered in a cut may have ended an own ask, which its answer does not list. | None |
| A later edit of one batch can be told `insufficient_funds`, since the first was promised all of the free balance. | None |
| Two pairs of `piles` take 3% more steps than their bound, and a pile of sweeps has a snapshot of 22 MB. | `piles::no_pair_of_piles_*` fails |
| Sweeps that go on picking an offer for over 2.25 s can shrink its edit. | None |
| A false sender can end any ask, by a gtc in its owner's name. | None |

Leads that were not followed:

- The audit failed an honest run with "passes what is due before it", in the commit in which a market came up. `39a3aa5d` may have fixed that, and the tester's other failure at a healing. Neither was run again.
- A take seems to get `offer_gone` for a live offer that is only held.
- A reduction that changes nothing cancels a bid while the keeper is away.
- Simulator seed 5459 fails, probably by a gap in `check_own_offers`.

## Changes for a trader that the design did not list

Each must go, or be in the changelog.

- A keeper's ends are fenced in every market, also with a delay of 0 ([948](948-the-fence-and-a-buyer.md)).
- A replacement's receipt comes when it is placed. It may be promised all of the free balance meanwhile.
- An edit that has been entered is placed even after a halt or a revocation. A cancel or reduction behind an order does not stop what that takes, where format 6 ran it first.
- An order with under 4.5 s to live holds nothing, so a cancel can pass it.
- A stop's offers can trade until their book has done it, and its answer lists those trades.
- A post-only order that would take has a receipt and a `Closed` before its refusal. A take that loses has no `Claimed` on either side.
- An order that is cut off is `group_unreachable`, where it was `fill_aborted`. A fok that ended an own offer and lost its fill completes with nothing.
- The keeper sees which bids share a session.

## Not built

- The outside checker knows only the new records' numbers. Its rules are the old matching's.
- The audit does not check that each ask which is set aside is restored or listed. It has not been run with `replay --hosts` or on pruned history, and `replay` does not print what it left unchecked.
- The judge has no sweeps, switches or quotes. The simulator's forger makes no entries or replies, the fuzzer meets them only with the flag, and the vectors lack three variants.
- Rows lack an arrival's trades as a maker, and the own offers that an undecided sweep has passed. That matters from format 7 on.
- The upgrade was tried on real peers with 300,000 offers (4.1 s), not 2 million, and no trade was sent afterwards. Checkpoints were tried with 20,000 offers. Restoring a book of 12 million took 34 s on a busy machine.
- Sweeps and racers have not been timed against the old matching, nor has the hot member's cost.
- `a_reduction_that_is_done_as_its_order_fills_*` passes without its fix, and `prove limit`'s dates have no test.
- The manual describes the old matching. [946](946-the-books-exact-rules.md) has the new rules.

## Old tests that fail with the flag

Most test a rule that goes: lines, places, queues on offers, giving way, and fills one after another. Those verdicts are mostly from the failing assertion alone.

| Tests | State |
|---|---|
| `sweeps`, `shelter`, `clocks`, `signers`, `session_switches`, `upgrades`, `reductions`, `instant`, `doctored` | Have successors in `one_book/`. The one for `rings`' replacement accepts either order, so it is weaker. `signers` lacks its replacement and two sweeps. |
| `answers`, `claims`, `closing`, `orders`, `rights`, `stops`, `waiting`, `piles::shares`; Python's `test_own_offers` and an edit in `test_trading`; two in the command line's `trading` | Read as old rules, and most have no successor. |
| `endings`, `turns`, `delays`, `fences`, `ending_limits`, `jams`, `overtaking`, `rings`, `matching` | Not gone through. One in `matching` ran for over a minute. |
| `known_issue_rivals_can_all_lose_*`, and two on switches that pass an order | No longer fail, so they become plain tests. |
| The checker's suite, `http_streams`, `operating`, the replays, and half of Python's | Not run with the flag. |
