# Making the one book the only matching

**The problem.** Format 7 had two matchings, and [980](980-what-the-one-book-still-lacks.md) listed what the new one lacked. Most tests knew only the old.

**The order of work.** The flag went first, in one small commit, so that all other work met the one book at once. The old path went next, and its tests were ported last ([1001](1001-the-tests-of-the-old-matching.md)). Many tests were red meanwhile.

**Old history.** The audit keeps format 6's rules, but no ledger here can write such history any more. So `market/tests/ledger/rules-6` has histories that `05e49989` made, and `old_history` doctors those.

## What porting found

Judging each test by its purpose, not by its failing assertion, found these.

- [A lapsed lease kept a book down](bugs/lapsed-lease-kept-a-book-down.md).
- [The audit did not check a stop's list of trades](bugs/audit-skips-a-stops-trades.md).
- [A sweep was given up in its last pause](bugs/sweep-given-up-in-its-last-pause.md).
- [History came in small pages from a far member](bugs/slow-keeper-gives-small-pages.md).
- Still open: [the one book writes more](bugs/one-book-writes-more.md), [an offer trades after its switch was due](bugs/offer-trades-after-its-switch.md), and [the audit fails some honest runs](bugs/audit-fails-honest-books.md).

## Size

The aim was 20,983 lines, 2,000 below format 6's ledger. It was missed.

| Lines in `market/src`, `book/src` and `tables/src` | |
|---|---|
| Format 6 | 22,983 |
| Both matchings | 31,230 |
| With the old one deleted | 22,890 |
| At `07c8931e`, with the book's mending, and the merges below | 23,379 |

| Merge | What went |
|---|---|
| `orders` into `trading`, `stops`, `sweeps` and `admission` | A wrapper for each action, and three places that heard the commit engine |
| One plain list for each kind of waiter | A macro, a trait and two enums that stood for five lists |
| One way to list an owner's offers | A second iterator, and its filter |
| A sweep keeps its own list of own offers | A table of side effects, which only sweeps still used |
| All that is small is in a checkpoint's head | Six sections |

**The wrong guess** was that the two matchings had left much in double. All of those merges come to about 390 lines, and the mending and other work added about 880. The one book is no smaller than what it replaced.

**Considered, and not done.**

| Idea | Lines, by estimate | Why not |
|---|---|---|
| One trait for every table of a checkpoint | 90 | It takes a macro, and is no easier to read. |
| No line for rival sweeps at their home (C8) | 290 | It saves messages in contests, and nobody has measured the one book without it. |
| A stop closes its offers with no withdrawal first (O11) | 200 | A book's readers would wait 64 times as long behind a large stop. |

## Planted bugs

Three patches broke rules that are gone (C3, C5's dying, C9), and were deleted. `D4`, `D10`, `D15` and `D16` are new, and four of `O3`, `O8` and `O10` were written anew. All apply. None has been run since, so it is not known that a seed finds each.
