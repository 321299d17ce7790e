# A wiped member gave a directory that was in use back to format 5

**Fixed.** [An earlier fix](wiped-member-jumps-a-format.md) caused it.

**Found by** an independent test of that fix.

**How it showed.** Its group upgraded while it asked its mates for their format, which takes 5 s if one is silent. It joined and committed, then set its log aside, and could not start again. The group lost nothing.

**Cause.** It checked that it had no commit only before it asked.

**Fix.** It checks again just before it stops.

**Left.** A first commit in the moment between that check and the stop would still do this. Such a member must be wiped.

**Test.** None in the repository. The case that found it was run again on real peers.
