# `status` does not show a read-only archive

**Found by** an independent test of the operator's tools.

**How it showed.** An archive became read-only, so history piled up in the data directory. Only the log said so.

**Cause.** The peer watched the archive's presence and free space, and not whether it may write there.

**Fix.** An archive that the peer may not write counts as full (`archive_is_full`), and `status` says that it is full or read-only.

**Cost.** One more system call a second, on the archive's own thread.

**Test.** `operating` `filling::status_names_an_archive_that_has_become_read_only`.
