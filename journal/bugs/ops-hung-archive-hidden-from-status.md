# ops-hung-archive-hidden-from-status: a hung archive blocked a member, and nothing said so

It also covers KB41.

**Who found it.** A design review (KB41), and then a second independent test of the operator's tools.

**How it showed.** With the archive hung, `status` saw no problem, one read of old history blocked all history, and SIGTERM did not end the peer. By
reading, the history thread could block too, and then the event loop.

**Cause.** One thread read all history. The history thread deleted archived files and waited for the index's queue. The stop joined the scrubber. The
last good look at the archive stood for ever.

**Fix.** Archived files are read on a thread of their own (`remote.rs`), which is waited for 1.5 s; until that read ends the others fail at once, as
"busy". The scrubber deletes in the archive, and keeps trying while that is away. A full queue of the index answers "busy". A stop leaves a stuck
scrubber behind after 5 s. An archive that has not answered a look for 5 s is reported as absent.

**Cost.** A read of the archive passes between two threads. A stop with a hung archive takes 5 s more.

**Test.** `an_archive_that_hangs_holds_up_neither_other_reads_nor_a_stop`, with a pipe in place of a file, and
`an_archive_that_does_not_answer_is_absent`.
