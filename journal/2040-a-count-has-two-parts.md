# A count has two parts

**Decided.** An edit's answer gives what the orders before it have traded, and what they still may. If the second is not 0, the edit does not stay, and a reader counts from those orders' own records.

## The problem

No edit waits for a fill in doubt ([1011](1011-an-edit-counts-what-has-traded.md)). So the ledger counted up to one moment, and the client [from another](bugs/edit-in-doubt-never-counts-its-fill.md), and [fills fell between them](bugs/edit-never-counts-a-fill-that-settled-first.md).

A seeded test now plays three edits, three takers, a cut and its healing in random order. On the old ledger 6 of its 20 runs of 15 seeds stopped at a count that was too low and called final. Their reasons were `contended`, `group_unreachable` and `cancelled_first`. The client looked again only for the first of those, or if nothing was placed.

## The options

Only the last was built.

| Option | Verdict |
|---|---|
| Count again as the answer is written, which the tester proposed | It closes the first gap only. In a chain the first edit's row has gone, and with it the way to the order that the fill holds. |
| Keep each edit's row until the orders before it have ended | Exact, but its close, its bond and any cancel of it would wait for the whole cut. |
| Leave the ledger, and have clients count anew for each edit that did not stay | The first answer still calls a low count final, and nothing keeps a later edit from being placed in full. |
| **Pass the doubt down the chain, and count from the old orders' closes** | Chosen. No record changes its form. |

## Why the order of events no longer matters

The ledger promises only bounds: the true count is at least `counted`, and at most `reserved` more. Those stay true however late they are written.

The client no longer adds to them. An order's `Closed` says all that it traded, and an edit in doubt is answered in the commit that closes it. So a walk back to the old order's close finds its trades and its own answer, and goes on from that if it too was in doubt.

## A wrong guess

The fix that was proposed for [the other bug](bugs/short-edit-is-answered-as-resting.md) was to stop calling such an edit resting. By itself that answers `unfilled` for an order that has traded. Its script passes either way, and the seeded test does not.
