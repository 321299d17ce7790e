# A true statement that was saved with semicolons does not verify

**Fixed.**

**Found by** an independent test of format 6 with other people's tools.

**How it showed.** In most of Europe a spreadsheet saves CSV with semicolons. `verify` named the cause, but exited as it does for a forgery, though no cell had changed.

**Cause.** Statements and exports were read with commas only.

**Fix.** The separator is whichever of comma, semicolon and tab gives the row of column names, as for opening balances. A spreadsheet uses semicolons because its numbers have a decimal comma, so those are read too, but only in such a file. Between commas or tabs, `240,000` still does not pass for 240.

**Test.** `a_statement_verifies_as_a_spreadsheet_saves_it`. It used to expect the refusal.
