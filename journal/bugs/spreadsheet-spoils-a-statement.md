# A statement that a spreadsheet had saved failed to verify

**Fixed.**

**Found by** an independent test of statements.

**How it showed.** LibreOffice took the id `jan-9` for a date, and Gnumeric wrote times with slashes.

**Cause.** Only text that starts with no letter was marked as text, and only RFC 3339 times were read.

**Fix.** Text whose first word can be a month, a weekday or a truth value is marked too, in seven languages. A time may have slashes, and is in UTC if it names no offset. Marking every cell would need no list, but would break each program that reads the `asset` or `client_id` column.

**Test.** `a_name_that_reads_as_a_date_or_a_truth_is_marked_as_text` and `numbers_and_times_compare_by_value` in cells.rs, and `test_a_statement_may_have_its_times_as_gnumeric_writes_them`. Both spreadsheets were tried on a real statement, in English only.
