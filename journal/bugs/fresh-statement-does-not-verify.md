# A fresh statement failed to verify

**Fixed.** Found by a tester, on real peers, with `record8-fresh-statement-does-not-verify`.

**How it showed.** Under a random load, `verify` called 11 of about 340 untouched statements tampered with.

**Cause.** A statement that rests on earlier requests is closed by a second read, whose tag pins its start. A late copy of the first read could be answered in the same commit, with the same balance, and the file kept that one's record.

**Fix.** Of the reads in that commit, the file keeps one whose tag fits the statement. Files that were written wrongly lack the right record, and must be made again.

**Cost.** None.

**Test.** `a_statement_is_closed_by_the_read_that_pins_it_though_its_commit_answers_another`.
