# Rival sweeps all lost on slow links

**Found by** the outside check (KB19), and shown by an independent test of the ledger (`panel-kb19-rival-sweeps-all-lose`).

**How it showed.** On links of 520 ms, 7 of 8 contests of two sweeps had no winner, though a lone sweep fills there.

**Cause.** A lone sweep takes three hops, and a contest five, so from 400 ms a hop the oldest times out. Its retry came 10 ms later, and was refused by a payer that still held the last attempt. The 3 s were then over. Meanwhile the younger one's retry took the offers again.
In a sheltered market the oldest died like the rest where it would queue, and over 64 waiters were taken to want every offer.

**Fix.** `Rule::RivalsYield`. A maker group tells the home when a sweep meets no older rival there, whether it queues or dies for waiters. That sweep tries again soon, and on slow links for up to 8.5 s. The others stay away until 4.5 s. A payer waits for the last attempt to end. Many waiters count only up to their widest limit.

**A first form failed on real peers**, in 2 to 4 of 4 contests. It had the oldest retry at 3.3 s and the others at 4 s, a gap of just over a hop. The peers' records showed idle groups committing up to 130 ms late for a timer. That came twice in the oldest's path, and lengthened its pause too. The ledger's harness was never late. It now can be, and then 20 of 800 random contests had no winner.

**Cost.** The oldest sweep of a slow contest is answered after about 5 s, and at worst after about 10 s. A younger one has fewer attempts.

**Test.** `market` `contests`, and `sweeps::one_of_several_rival_sweeps_wins_on_any_link_that_a_lone_one_can_use`.

**A second fix.** Pauses only made it likely that the oldest had an attempt to itself. Of 6,000 contests of 2 to 5 rivals on links of 200 to 640 ms, 5 had no winner.
Late retries now cede to an older sweep ([406](../406-the-oldest-rival-gets-an-attempt-to-itself.md)). The tests are `one_of_many_rivals_wins_on_the_slowest_links` and `one_rival_wins_beside_any_number_of_waiters_that_name_other_offers`.

**Still open.** Under a siege whose waiters could take the very offers, rivals can all lose on links of over 500 ms.
`known_issue_rivals_can_all_lose_on_slow_links_beside_waiters_that_could_take_their_offers` is expected to fail.

| Way | Why not |
|---|---|
| A home's line waits 3 s and not 1 s (built, and undone) | 8 of 12,000 contests had no winner, which is no better |
| Makers keep a sweep's precedence from its first attempt on | One whose group is cut off would keep its offers from rivals past their 3 s |
| The oldest may queue in a sheltered market | A besieger's sweeps would age by their retries, and pass the waiters |

**Tried.** [762](../762-waits-that-were-tried.md) has a run of the last way.

**In format 7** ([1000](../1000-one-matching.md)) it is fixed, since no market is sheltered. Test in `market`: `contests::one_rival_wins_on_slow_links_beside_waiters_that_could_take_its_offers`.
