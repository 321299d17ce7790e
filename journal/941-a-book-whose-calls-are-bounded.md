# A book whose calls are bounded

## The problem

The book runs on the ledger's one thread, with up to 12 million offers. In the model one call could pick a million offers,
or release every waiting cancel. A commit may visit only 16,384 offers, and a checkpoint must not stall one.

## Options

| Option | Why not |
|---|---|
| Charge a call afterwards, and let it run to its end | One large order still stalls a commit for seconds. |
| Queue all inputs in the book, each with its own time, so that pacing changes no result | An order that ran late would trade with an offer that had expired by the trade's date. |
| Copy-on-write indexes, so that a clone is a checkpoint | A clone takes a step for every 63 entries of each index, or about 400,000 for two. |

## What we chose

A call stops beginning steps after 1,024 visits, and says that the book is *busy*. An order takes 1,024 offers in a step, which is
one fill, and nothing passes it between steps. The record of a commit marks each step, so the audit need not guess the pace.

Work is counted in *looks*, sixteen to a visit. At first a walk cost a visit for each offer, and each leg of a sweep walked by itself.
So one sweep of 64 legs that was bound to fail would have cost about 130,000 visits, or eight commits. Now it costs under 400, and a failing fok under 70.

A checkpoint has one paged table for each book, which shares its pages. Vacant cells are chained in that table, so a restored book gives
out the same slots. The three containers that the ledger also uses moved to the `tables` crate.

## Figures

From the example `pace`, in the dev profile with this crate and `tables` at level 3. It was one run each, on a machine with over three
runnable threads for each core, so these are upper bounds. Nothing has been tuned.

| µs each | 1 million offers | 12 million |
|---|---|---|
| Rest an order | 3.4 | 3.9 |
| Cancel; behind a fence | 3.0; 6.9 | 4.3; 6.4 |
| Replace behind a fence | 9.5 | 11.1 |
| Take one offer, and settle | 4.0 | 3.8 |
| Close a stopped offer; an expired one | 2.2; 3.4 | 2.0; 3.8 |
| Restore an offer | 2.1 | 3.0 |
| Save the book | 34 | 3,700 |

The longest single call was 28 ms, in a mass expiry; we did not separate that from waiting for a core. The larger run peaked at 4.7 GB,
while it held the indexes of two books.

## What remains

- The likeliest cost is the index of owners, whose keys are whole accounts in random order. Numbering owners would shrink it and each order.
- A restore inserts offer by offer. Sorting once would be quicker.
- No trader has a share of the budget. So 256 failing foks of over 1,024 offers each use up a commit's.

## Tests

A naive exchange that scans a list follows the book through seeded runs of 300 steps, and works out every pick and ruling itself. It takes from
the book only the moments at which waiters run, and judges those. A twin is restored from bytes at random steps. The suite runs 1,000 seeds, and
10,000 passed at the end. It found two bugs: the last one in [943](943-who-waits-in-the-book.md), and a dead offer that split a cross's picks into two fills.
