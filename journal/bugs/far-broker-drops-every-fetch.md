# A far broker could fetch no history

**Found by** an independent check of clients' requests.

**How it showed.** Over links of 520 ms, repeats and lists always got `group_unreachable`.

**Cause.** A broker waited a second for each member, and dropped a later answer.

**Fix.** It still asks the next after a second, but takes the answer of any that it has asked. Before it gives up, it waits up to 4 s for a member whose last answer was slow. To wait for every silent one would add seconds to each list while a keeper is down. A longer wait before the next member would let a liar slow every fetch.

**Cost.** A token is now a time, and a few bytes longer.

**Left.** The first fetch from a far member that alone keeps some history may be told that this is away.

**Test.** `peer` `a_far_broker_is_given_history_and_is_told_what_does_not_exist` and `a_broker_learns_to_wait_for_the_one_keeper_if_that_is_far`.
