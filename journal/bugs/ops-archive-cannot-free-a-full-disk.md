# An archive could not bring back a member whose disk had filled

**Found by** an independent test of the operator's tools (`ops-archive-cannot-free-a-full-disk`).

**How it showed.** A member ran out of space and exited. With `history_archive` set, as `status` had advised, each start still failed with "No space left on device".

**Cause.** Only [the retention](ops-full-disk-bars-retention.md) made room before a start wrote to the log. Files moved to the archive in the background, after that.

**Fix.** While under 128 MiB is free, a start first moves the files that belong in the archive. If there is no room even for the link to the archive, it deletes `index/`, which is made again.

**Cost.** Such a start takes as long as copying up to 192 MiB and reading it back. A quota that the file system's free space does not show is not seen.

**Test.** `filling::an_archive_brings_back_a_member_whose_disk_is_full`.
