# A statement verified with a changed memo or client id

**Fixed.**

**Found by** an independent test of statements.

**How it showed.** `verify` passed copies with a memo's case changed, and with the id `0004711` made `4.711e3`.

**Cause.** `same` in statement/cells.rs allowed in every column what a spreadsheet does to numbers and times, and ignored case.

**Fix.** It goes by the column. Only amounts and times compare by value, and only keys in any case. It also takes off one apostrophe, not all.

**Test.** `text_compares_letter_for_letter` in cells.rs, and `test_a_statement_with_a_changed_reference_fails` in Python's test_files.py.
