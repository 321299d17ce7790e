# One member that is repairing its history bars proofs of claims

**It is open,** and no fix has been tried.

**Found by** an independent test of the fixes to history (`ops-one-repairing-member-bars-proofs`).

**How it shows.** A wiped member is fetching its history, and the other three have all of it. For the whole repair, `prove claims --claimant` fails as "overloaded" through every broker. It works if that member is down, and it worked in format 3.
The script was not run again after a member that is behind [stopped saying "busy"](clients-one-member-behind-bars-statements.md), which may have ended this case. Any other "busy" still does it.

**Cause.** One "busy" [outweighs three denials](ops-absent-archive-skips-trades.md), even from members that hold every commit that was searched, and so know.

**A way to fix it.** A denial could say that its member holds all of that range. Two of those would outweigh a "busy".

**Test.** `peer` `disks::known_issue_one_member_that_cannot_tell_bars_a_search_that_the_others_can_end`, which is expected to fail.
