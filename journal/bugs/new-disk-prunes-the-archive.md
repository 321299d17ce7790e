# A member on a new disk deleted the oldest trades from its archive

**Fixed.** A tester found it on real peers, with `ops10-new-disk-prunes-the-archive`. No release had it.

**How it showed.** With a retention and an archive, reads were kept on top of the retention, as promised. A member that then started on an empty data directory deleted the oldest files of its intact archive. After four such, a trade was gone from the group. Twelve kills of one member under reads did the same to it.

**Cause.** What a file holds that no funds have paid for was noted only in the data directory, and only when the file was closed. A file with no note counted in full, so "don't know" deleted history.

**Fix.** [Entry 2000](../2000-a-file-that-has-not-been-measured.md). The notes are now only a cache. A file with none counts the least that it could, until it has been read. A file that the retention ends in is also no longer cut as if all of it were paid for.

**Cost.** Under a retention, a start reads the newest files that have no note, about 32 to 96 MiB at most, and the scrubber reads the rest once. Until then a new retention frees only as much as the disk lacks.

**Tests.** `reads_push_nothing_out_once_the_notes_are_lost_or_a_crash_has_left_their_files_open` and `files_that_have_no_notes_are_pruned_only_by_what_they_are_found_to_hold`, in `store`.
