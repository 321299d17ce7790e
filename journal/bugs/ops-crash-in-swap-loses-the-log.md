# A crash while a start swapped in readable copies lost the log

**Found by** a reading of the code.

**How it showed.** A start that cannot read a file moves `log/` and `checkpoints/` away and puts copies in their place. After a crash between the two steps, the next start went on without that part, and left the copy in `readable/` for good.

**Cause.** Only a start that met a read error looked at `readable/`.

**Fix.** Every start first puts in place a copy whose part is missing, and deletes what else is there.

**Cost.** None.

**Left.** A bad sector in an unused part of a log file still makes the peer doubt its disk. Nothing shows that its last batches were not there, so that stays.

**Test.** `store` `unread::a_start_finishes_the_swap_of_copies_that_a_crash_cut_short`.
