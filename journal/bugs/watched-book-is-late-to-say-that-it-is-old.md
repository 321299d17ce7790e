# A watched book could be over 2.5 s behind, with no sign

**Fixed.** Found by reading the promise beside rule M4.

**How it showed.** The client reads the number of the latest delta every 2 s, and changes broker if its feed still lacks that 0.5 s later. So at 2.5 s it only began to fetch what it had missed. If the read got no answer, the stream said nothing until that had timed out.

**Fix.** No client can keep a book current while no broker answers, so it says so. Once 2.5 s have passed since it asked for the last proof that has come, the book comes again as not `consistent`, and once more with the next proof. The page shows "Updating…", the command line warns, and Rust has `is_old`.

Raising an error at 2.5 s was rejected, since every change of broker would then end a program's stream.

**Cost.** Where a read takes over 0.5 s, the mark comes and goes with each check. FIX has no field for it, and ends the feed at its timeout as before.

**Test.** Python's `test_a_watch_soon_says_that_its_book_may_be_old`. As an expected failure it had asked for an error within 5 s, and it now asks for the mark.
