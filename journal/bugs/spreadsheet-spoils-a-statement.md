# A statement that a spreadsheet has saved fails to verify

**Found by** an independent test of statements.

**How it showed.** LibreOffice took the id `jan-9` for a date, and Gnumeric wrote times with slashes.

**Cause,** from reading the code. `text` in statement/cells.rs marks no text that starts with a letter, and no such time is parsed. The test shows only the latter.

**Open.** No fix has been tried.

**Test.** `test_known_issue_a_spreadsheet_spoils_a_statement` is expected to fail.
