# ops-restore-with-archive-does-not-start: a copy that followed the archive's link did not start

**Who found it.** An independent test of the operator's tools.

**How it showed.** After `cp -rL` or `scp -r` of a data directory with an archive, each start exited with "history/archive: Is a directory".

**Cause.** The link had become a directory, and the start tried to delete it as a file.

**Fix.** Its history files join the local ones, since they may be the only copy, and go to the archive as others do. The link is made again. Anything left over is renamed to `archive.foreign`.

**Cost.** The archive is written once more.

**Test.** `a_copy_of_the_archive_in_the_place_of_its_link_is_taken_in`.
