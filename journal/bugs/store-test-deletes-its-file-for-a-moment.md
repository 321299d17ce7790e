# A test of the store failed now and then

**Found by** the whole CI on a busy machine, once.

**How it showed.** `a_file_that_could_not_be_read_for_a_while_is_kept_and_comes_back` waited 60 s for its file.

**Cause.** By reading: the test took the obstacle away, and then put the file back. The scrubber looks again right after it reports a loss, and between those steps it rightly finds the file deleted.

**Fix.** The test exchanges the two in one step. Its assertions are the same.
