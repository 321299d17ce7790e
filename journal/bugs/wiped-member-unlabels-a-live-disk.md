# A wiped member gave a directory that was in use back to format 5

**Fixed.** [An earlier fix](wiped-member-jumps-a-format.md) caused it.

**Found by** an independent test of that fix.

**How it showed.** Its group upgraded while it asked its mates for their format, which takes 5 s if one is silent. It joined and committed, then set its log aside, and could not start again. The group lost nothing.

**Cause.** It checked that it had no commit only before it asked.

**First fix.** It checked again just before it stopped. A first commit between that check and the stop still did the same, and such a member had to be wiped.

**Fix.** It decides once its store has closed, by the height that it had then. If that is not 0, it starts again as it is. The second check has gone.

**Test.** `a_peer_that_commits_as_it_stops_for_an_older_group_keeps_its_directory`. The race itself has no test on real peers.
