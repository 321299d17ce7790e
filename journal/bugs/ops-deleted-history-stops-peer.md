# ops-deleted-history-stops-peer: deleting `history/` stopped the peer

**Who found it.** An independent test of the operator's tools.

**How it showed.** The peer noticed, fetched the commits, and exited 1 when it could not write them.

**Cause.** Nothing made the directory again.

**Fix.** It is made again, with its link to the archive, before a file is written or judged.

**Cost.** Two more `stat` calls for each file.

**Test.** `a_directory_that_is_deleted_is_made_again_with_its_link_to_the_archive`.
