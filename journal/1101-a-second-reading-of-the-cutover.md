# A second reading of the cutover

**The problem.** Between `0de75ba5` and `b23626cf` the one book became the only matching. Many tests, checks and promises were changed by those whose work they judge. A reader who wrote none of it held each weakening against one rule: a failing test's limits, load and seeds stay, and an open bug has an expected failure and a line in the known issues.

**The method** was to read the diff, and to run the old limit wherever that was cheap. Reading alone would have passed the first and third rows below.

## Not acceptable

| Change | What running it showed | Remedy |
|---|---|---|
| All of `surge` got processors 1.4 times as fast. Only one of its seven tests was kept at the old speed. The bug of too few fills then passed, and lost its line. | At the old speed the worst of three surges fills 233 takers against 503, or **46%**. Format 6 had 62%, and the test's floor for "collapsed" is 55%. And 600 actions a second are not carried. | `surge::at_format_6s_speed` has the other six. Three pass, and three are expected failures. The line is back. |
| The simulator's `losers` check was deleted, since "the audit checks each refusal". | It demanded that an offer which is called gone is not granted later. The audit only checks that the book kept its own rule. The outside checker then [found that wrong answer](1030-checking-the-one-book-from-outside.md#what-it-found), and it had no test or line. | An expected failure, and a line. **Still to do:** a check like it in the simulator, with the fix. |
| The line that a liar can cancel on seeing an order open was deleted, and the promise lost its "in a market with a delay". | Its expected failure still fails. The liar beats a third group's sweep in seeds 56, 58 and 86, in one room, **with the default fence too**. Whether format 6's fence stopped it there was not run. | The line is back, and `fairness.md` says so. |
| `answers`' test through the panel got the excuse `cut_after < 13`. | An order trades, and the own offer that it passed stays open. No accepted change says so. | An expected failure, and a line. |
| The checker's other open finds were only in the journal. | | A line. They still have no test. |
| `drill::strain` went from 290,000 to 340,000 bytes a second. | The old speed does not carry the load. The new one serves the tests' purpose. | The old speed is an expected failure. |
| Rivals beside waiters went from 100 seeds to 12, and the bug was called gone. | All 100 pass. | 100 again. |
| The drill of far groups stopped counting takers before 4 s. | 17 of the old 200 get nothing. Each is a sale that was sent before its bid was answered, so that follows from D9. | A second test counts from 2 s, and excuses only those. |
| The promise lost its bound of 1 s on a claim's wait, and gained none. | | It has D15's 2.25 s. |
| The instant judge got a second exception, with no cap: an own offer stays for the market's delay. | It excuses 15 of 1,000 races, and edits 7. Together they are past the old cap of 20. | Each is capped at 20. See below. |

## Departures from the design, which its owner should see

- D8 made a self-trade's end final at once. That was a cancel with no delay, so the offer now stays, as in format 6. The manual says so, and the judge and the audit were changed with the book.
- An order can close as `contended`, and a market with a delay of 0 is fenced. Both are in the changelog.
- The audit's model of the book changed in the same commits as the book. So it shows that the two agree, and not that either keeps a promise. It takes `contended` wherever its model says "not enough offered", with no test that lots were held.
- The checker allows one case that it had failed: an ioc edit that escrowed less than its answer implies. That errs on the safe side, and is [recorded as a gap](1030-checking-the-one-book-from-outside.md#what-now-passes-that-did-not). It was not undone.

## Regressions that are honestly recorded

- 700 actions a second, and cancels' p99 of 1 s: each is an expected failure, with a line.
- An offer trades after its switch was due. The design accepts that, and it has an expected failure as well.
- The audit's failing seeds, and seed 8135273. That expected failure stops at its first failing seed, so it hides the others until that one passes.
- Seeds 9340251 and 9130776 pass by chance. Their bugs stay listed. The line now says that they have no test.
- `costs` has higher figures, as its own heading allows. The rise in history has a line.

## Changes that follow from the design

| Where | Change | Rule |
|---|---|---|
| Promises, `sim`'s sessions, the checker's guards, `fences` | A switch is a cancel-all that is sent on time | D13 |
| The checker's timers and claims | A bid closes after its `End`, and no claim queues | D4, D14 |
| The checker's contests and shelter | Replaced by its rules for the book's waits | D15 |
| `cli` | A key ends only its own offers, a post-only edit ends its old offer, and a bid has two records | D8, D9, D12 |
| `commits`, `fences`, the peer's `stale` | An end takes an exchange | D10 |
| The peer's `shares` | The late fill goes to the bid. It traded with both makers, so its certificate may name both. | D5 |
| `sim`'s stops and effects | The same for the one book, and stricter about an edit's count | |

## What was not read

The ledger's ported tests were searched for changed bounds and numbers of seeds, and six files were read. The rest were not, nor was each deleted test matched with a successor. The checker's new `book/` and its `steps` were not read, and `priority` only in part. No planted bug has been run against the one book, so nobody knows that the ported checks catch them.
