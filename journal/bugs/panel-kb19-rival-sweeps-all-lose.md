# Rival sweeps all lost on slow links

**Found by** the outside check (KB19), and shown by an independent test of the ledger (`panel-kb19-rival-sweeps-all-lose`).

**How it showed.** On links of 520 ms, 7 of 8 contests of two sweeps had no winner, though a lone sweep fills there.

**Cause.** A lone sweep takes three hops, and a contest five, so from 400 ms a hop the oldest times out. Its retry came 10 ms later, and was refused by a payer that still held the last attempt. The 3 s were then over. Meanwhile the younger one's retry took the offers again.

**Fix.** `Rule::RivalsYield`. A maker group tells the home that a sweep has queued, which only an older one may. If that attempt times out, it pauses until its payers have let go, and has 6 s and not 3. A sweep that died pauses for twice its attempt's length.

**Cost.** The oldest sweep of a slow contest is answered after about 5 s. A younger one has fewer attempts.

**Test.** `market` `sweeps::one_of_several_rival_sweeps_wins_on_any_link_that_a_lone_one_can_use`, with 2 to 8 rivals on links of 50 to 650 ms.

**Not chosen.** A pause for the younger alone found a winner at only one more speed. With a pause of one attempt's length, and not two, there was none at 490 ms. KB19 also names sheltered markets with over 64 waiters, where the oldest dies like the rest. Under a siege with up to 200 waiters, six contests had a winner under rules 3 and now (`shelter::one_of_two_rival_sweeps_wins_in_a_market_under_siege` is one), so that rule is unchanged. Nor did one home's line, which lets all go after 1 s, lose a contest.

**Still open.** In a sheltered market the oldest sweep dies where it would queue, if a waiter could take that offer, so nothing makes sure of a winner. If it could queue, a besieger's sweeps would age by their retries and pass the waiters too. No other way was built.
`shelter::known_issue_the_oldest_sweep_dies_like_the_rest_in_a_sheltered_market` is expected to fail. It shows that death; no test has shown a contest that all lose.

**The script still fails.** It passed on the fixes' own runs. In five later runs, one of them on quiet cores, 2 to 4 of its 4 contests had no winner.
The ledger alone has a winner in that contest on links of 520 to 650 ms, also with uneven delays, staggered starts and commits of 40 ms. So the cause probably lies in how peers carry the messages. That was not traced.
