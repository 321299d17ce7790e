# A new retention deleted all history

**Found by** an independent test of the operator's tools.

**How it showed.** A retention of 8 MB on 9.5 MB left 0.02 MB on every member.

**Cause.** Only whole files were deleted, and those made with no retention have up to 64 MiB.

**Fix.** If that would leave room for over two files, the scrubber first copies the newer part into small ones. The same case now keeps 6.9 MB. On a full disk the file still goes, and that part is fetched from the others.

**Cost.** Up to 64 MiB is read and written once for each such file.

**Test.** `store` `a_new_retention_keeps_the_newer_part_of_a_file_that_is_too_large_for_it`.
