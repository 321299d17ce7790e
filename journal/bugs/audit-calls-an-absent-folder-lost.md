# The audit calls a group's history lost when it was given no folder for it

**Fixed.** Found by [following the manual](../1440-the-traders-manual-in-plain-words.md#the-fresh-reader), which did not say under which numbers an added asset's peers go.

**How it shows.** `audit DIR` has data directories for all groups but one. It says `"nothing certified is lost" is broken in group 2 at height 1: no member's history has this commit`. That was seen for an added group and for a founding one. With the missing directories in place, the same folder passes. The exit code of 1 is right, but no promise was broken.

**Cause.** `audit/src/combine.rs` treats a group with no summary as one with a gap at height 1. So it does not tell a directory that was left out from one that has lost everything.

**Fix.** If a group has no data directory at all, the audit says `cannot tell`, names the numbers that it looked for, and exits 1. If another group has broken a promise, it reports that, and lists the absent one as not checked. A directory that is there and has no history is still a loss.

**Test.** The test of a network's folder in `audit/tests/doctored/copies.rs`. It had demanded the false message, and now demands it of a directory that is there and empty.
