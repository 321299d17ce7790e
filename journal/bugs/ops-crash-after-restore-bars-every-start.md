# A crash in the first start after a restore barred every later start

**Found by** an independent test of the operator's tools (`ops-crash-after-restore-bars-every-start`).

**How it showed.** A backup was copied over the directory, and the next start was killed between writing its new mark and deleting the old. Each later start refused the two marks, also in a copy.

**Cause.** The new mark rightly claims fewer batches than the old, so neither held all of the other.

**Fix.** Such a mark is passed over if its log has no file yet, and the disk is taken to be old.

**Tried.** Having the new mark claim the old one's count would let it silently win over a later copy of the longer log.

**Cost.** None.

**Test.** `store` `strays::a_start_that_is_cut_short_between_its_two_marks_after_a_restore_bars_no_later_one`.
