# One member that is repairing its history bars proofs of claims

**Found by** an independent test of the fixes to history (`ops-one-repairing-member-bars-proofs`).

**How it shows.** A wiped member is fetching its history, and the other three have all of it. For the whole repair, `prove claims --claimant` fails as "overloaded" through every broker. It works if that member is down, and it worked in format 3.
The script was not run again after a member that is behind [stopped saying "busy"](clients-one-member-behind-bars-statements.md), which may have ended this case. Any other "busy" still does it.

**Cause.** One "busy" [outweighs three denials](ops-absent-archive-skips-trades.md), even from members that hold every commit that was searched, and so know.

**Fix.** "Busy" now counts like silence. A denial names the members that may keep what its sender lacks, and one that holds the whole range names none. Two that do not name the fourth overrule it.
For a search, a denial used to name only those that keep its first height. It now names all that keep more of the range than the sender.

**Cost.** None.

**Test.** `peer` `disks::one_member_that_cannot_tell_bars_no_search_that_the_others_can_end` and `a_search_is_not_ended_while_the_member_that_keeps_most_cannot_tell`.
