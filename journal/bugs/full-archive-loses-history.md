# Lowering the retention on a full archive deleted history within it

**Found by** an independent test of the fixes to history and disks.

**How it showed.** Both keepers kept 1.0 MB where 2.6 fitted, and 398 commits were gone for good.

**Cause.** The file that the retention ends in was cut up before the expired ones were deleted. Its pieces had no room, so it went whole.

**Fix.** The expired files go first, and pieces that the archive cannot take are written to the data directory.

**Cost.** Up to 64 MiB more waits there.

**Left.** If that is full too, the part still goes, and is fetched from any member that has it.

**Test.** `store` `a_new_retention_keeps_what_fits_though_the_archive_is_full`.
