# The audit calls a group's history lost when it was given no folder for it

**Open.** Found by [following the manual](../1440-the-traders-manual-in-plain-words.md#the-fresh-reader), which did not say under which numbers an added asset's peers go.

**How it shows.** `audit DIR` has data directories for all groups but one. It says `"nothing certified is lost" is broken in group 2 at height 1: no member's history has this commit`. That was seen for an added group and for a founding one. With the missing directories in place, the same folder passes. The exit code of 1 is right, but no promise was broken.

**Cause.** `audit/src/combine.rs` treats a group with no summary as one with a gap at height 1. So it does not tell a directory that was left out from one that has lost everything.

**A possible fix,** not tried: if a group has no directory at all, say `cannot tell`, and name the numbers that were looked for.

**Test.** None.
