# A member that begins to hide its blocks stalls a spread group once

**Open.**

**Found by** timing takers under each lie in the simulator. **Still open.**

**How it shows.** Between sites 80 ms apart, a member starts to show its blocks to one other only. Takers that are under way in the next half second wait up to 1,020 ms, against 429. All of them fill.

**Cause.** By reading, the others must fetch each hidden block, until they have asked for all its blocks to be passed on. [Entry 422](../422-the-first-seconds-of-a-lie.md) has a try at fetching sooner.

**Test.** `sim` `known_issue_between_sites_a_member_that_begins_to_hide_its_blocks_doubles_the_longest_wait` is expected to fail.
