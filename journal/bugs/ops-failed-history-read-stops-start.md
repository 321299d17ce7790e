# ops-failed-history-read-stops-start: a weak sector in history stopped a start

**Who found it.** An independent test of the operator's tools.

**How it showed.** After a kill, a page of the open history file read at first and then gave EIO. The start exited with "fails its checksum".

**Cause.** A page that failed between the listing of the blocks and their copying was an error, which only the scrubber forgave.

**Fix.** The start tries the whole file again for 5 s. It then keeps the blocks that it can, and renames the file to `.unread`.

**Cost.** Such a start takes 5 s longer.

**Test.** `a_page_that_fails_between_two_reads_stops_no_start_and_loses_nothing`.
