# A watched book can be over 2.5 s behind

**Open.** Found by reading the promise beside rule M4.

**How it shows.** The client reads the number of the latest delta every 2 s, and changes broker if its feed still lacks that 0.5 s later. So at 2.5 s it only begins to fetch what it has missed, and the next broker may withhold too. If the read gets no answer, the stream says nothing until that has timed out.

A stream could mark its book as old once it has gone 2.5 s with no proof. That was not tried.

**Test.** Python's `known_issue_a_watch_soon_says_that_its_book_may_be_old`.
