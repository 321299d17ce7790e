# ops-archive-read-error-deletes-history: a passing read error destroyed history

**Who found it.** A second independent test of the operator's tools, with a stand-in for a network share.

**How it showed.** Reads of an archive failed with EIO for some seconds. The scrubber deleted every file that it met, before anything was fetched.
Where that was the only copy, the audit failed for good.

**Cause.** An unreadable page is read as zeros, so that a bad sector costs only its block. The scrubber could not tell those zeros from damage,
salvaged nothing, and removed the file. A file that could not be opened was dropped from the catalog until a restart.

**Fix.** The reader notes that a read failed. Such a file stays on disk, and on a list of its own. Its whole blocks are copied out, the rest counts as
a gap, and it is read again now and then. It is deleted only once other files have all its commits. A copy also checks any block whose read failed
meanwhile. A file that was left open, and cannot be read at the start, is renamed to `.unread`.

**Cost.** A file with a bad sector keeps its space until the repair is done.

**Test.** `a_file_that_could_not_be_read_for_a_while_is_kept_and_comes_back`, whose reads fail with another error. Only the script makes EIO.
