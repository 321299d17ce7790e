# `verify` ignored entries above a statement's header

**Fixed.** Found by a tester, as a lead.

**How it showed.** A statement with a made-up trade in a row above its column names verified. A sum of the `amount` column had that trade.

**Cause.** Up to eight rows there were skipped, to leave room for a title.

**Fix.** Such a row may have text only in its first two cells, which as the file is written hold no amount. The same goes for an export. To refuse every title would fail files that people have already saved.

**Cost.** A file whose title spreads over three columns no longer verifies, and the error names that row.

**Test.** `a_statement_with_any_row_changed_added_or_left_out_fails`.
