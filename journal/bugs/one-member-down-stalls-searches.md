# With one member down, a repeated edit took 16 s and a proof 36 s

**Found by** an independent check of clients' records against the promises.

**How it showed.** With one member of each group stopped, calls that search history took 13 to 36 s in place of 0.2 to 0.4.

**Cause.** Each search that found nothing waited a whole second for the absent member, at each of three brokers. One call makes five or more.

**Fix.** A broker remembers who has let a wait run out, until that member next answers. In a search it still asks that one, but moves on after 50 ms. It waits in full if the others' answers settle nothing, so no verdict is reached on less evidence than before. The same case now takes 3.8 and 5.9 s, of which 3 s are the three brokers' first waits.

**Cost.** The first search after a member's return may be asked of two members at once.

**Test.** `a_member_that_is_down_holds_up_only_the_first_of_many_searches` in `crates/peer/tests/peers/history.rs`.

**Not chosen.** Going by the failure detector: a member that answers pings but no fetches would pass it. Ending at three denials without asking the fourth: a search names each seat so that each is heard.

**Not covered.** By the code, a liar that answers each fetch just within the second still slows searches as much. That was not tried.
