# Beside a replay, the checker said that no order reached its book

**Found by** a rehearsal of the run beside the peak, on 16 peers with no fault.

**How it showed.** "Books keep real time" was broken for all 433 orders that rested.

**Cause.** The check looks for each order in its keeper's commits. A recorder beside a replay fetches no commits, and the check was already listed as not arising there. But its last part ran all the same. No test made such a record after the one book's checks were written.

**Fix.** That part runs only on a record that has the commits. It is unchanged for those. So beside a replay nothing checks the books' order but the replay's own audit.

**Test.** `checker` `a_record_made_beside_a_replay_blames_no_book_for_the_commits_that_it_lacks`.
