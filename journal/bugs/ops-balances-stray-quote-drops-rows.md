# ops-balances-stray-quote-drops-rows: a quote mark swallowed rows of balances

**Who found it.** A second independent test of the operator's tools, with a stand-in for a network share.

**How it showed.** In an unquoted export a name began with `"`. The rows after it became part of that cell, and 200 of 500 BTC were founded.

**Cause.** CSV lets a quoted cell span lines, and the column was one that is skipped.

**Fix.** A cell whose later lines hold anything like an account is refused, with its line.

**Cost.** A true note of several lines that names an account must be shortened.

**Test.** A row of `what_could_be_misread_is_refused_with_its_line`.
