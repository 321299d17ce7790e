# The oldest rival gets an attempt to itself

## The problem

On links of 630 ms a sweep's three hops use up its 2 s, so an attempt that meets any rival fails. Pauses only made it likely that the oldest met none
([the bug](bugs/panel-kb19-rival-sweeps-all-lose.md)). A log of every attempt in the lost contests showed three causes.

1. The oldest's second attempt met a late rival's first, and its third met the others' second.
2. A home that had its last grant just before its deadline became Ready, and its Gathered reached a maker just after that one's. The attempt went to the panel, and held its offers for 4.5 s.
3. Over 64 waiters were taken to want every offer within their limits, though each named another offer. So no rival could queue.

## What was tried

The ledger's `contests` tests, in made-up time. Eight rivals start within 1.5 s, on links of 630 to 640 ms.

| Rule | Contests with no winner |
|---|---|
| One more try for losers, at 7.5 s | 179 of 400 |
| Sweeps from 3 s old cede to an older one, with no further try | 0 of 400 |
| They cede from 4 to 7.5 s, and then try once more | 3 of 400 |
| From 4 to 8.5 s | 2 of 400, both of cause 2 |
| The same, and a star's other groups wait 250 ms longer than its home (kept) | 0 of 1,600 |

The second row was dropped in spite of its figure. If the oldest never comes back, the others have ceded their last try for nothing, and a log of a siege showed just that.
Precedence at the makers had been rejected before, since a sweep that is cut off would keep offers from its rivals. Here it binds nobody in its first 4 s.

Five rivals under a siege, on links of 530 to 600 ms, with 480 waiters a second:

| Waiters | Rule | No winner, of 12 |
|---|---|---|
| Takes of another offer | Ceding from 4 to 7.5 s | 3 |
| | Waiters want only what they name, with or without ceding | 0 |
| Iocs whose limits reach the rivals' offers | The same, with or without ceding | 5 |

The last row is still open. Those waiters really could take the offers, so the shelter rightly puts them first (C7).

## The cost

No message and no commit for a sweep that ends within 2 s. A loser that dies at 4.5 s used to be refused then, and now keeps its escrow until its try at 8.5 s. A cancel ends that wait at once.
A sweep whose home falls silent is given up 250 ms later, and appealed at the same time as before.

A sweep's age is its home's time of escrow, held against the maker's clock. If that is 4 to 8.5 s ahead, fresh sweeps cede to older ones that might have left them enough.
