# An order that meets its owner's offer takes three commits

## The problem

The answer must list the own offers that gave way, and only a note on the maker group's stream told the home. The panel could commit a fill before the home had read that.
So the maker group was Ready only after the home, and such a taker waited for five commits. Between sites those were the slowest 1%.

## The change

The maker group's mark carries the note with its grant. The home takes what it has not had by the stream, and ignores own offers that come after their grant.

| In the ledger's test, with 5 ms links | Commits | Messages | Time |
|---|---|---|---|
| Ready after the home | 5 or 6 | 7 | 25 ms |
| The note in the mark | 3 | 7 | 15 ms |
| Any other taker | 3 | 5 | 15 ms |

It was not timed by itself on real peers. [The trial](trials/format-4/between-sites.md) took a taker's p99 from 1,055 ms to 954.

Putting the list in the terms would need no note at all. But it would change every certificate, and show the maker's clients more of the taker's orders.
