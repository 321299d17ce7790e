# clients-page-resumes-a-cut-book: the page showed no asks beside 50 levels

**Who found it.** A second independent test of the clients and connectors.

**How it showed.** With over 10,000 levels, the page's broker restarted while the first 10,000 went. The page then said "Live" and "No asks".

**Cause.** It resumed a stream whose snapshot had left levels out. Only a new snapshot tells a broker how far the reader's book goes.

**Fix.** Such a stream subscribes afresh.

**Cost.** One more snapshot.

**Test.** "a book whose snapshot was cut is not resumed".
