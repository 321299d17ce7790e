# A sweep of one book took a later offer at its price

**Fixed.** It came with [the line](../1510-one-line-for-each-book.md). A tester found it with `record9-sweep-of-one-book-passes-an-older-offer`.

**How it showed.** A sweep of two markets had picked the first ask, and was held up for over 1 s. A sweep of the one book then took the second ask.

**Cause.** It was strict only while it might wait.

**Fix.** It is always strict. When its wait is over it dies, and its home tries it again.

**Test.** `a_sweep_of_one_book_passes_no_older_offer_however_long_that_is_picked`, in `market`.
