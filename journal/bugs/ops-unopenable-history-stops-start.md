# A history file that was open at a crash, and could not be opened, kept the peer down

**Found by** an independent test of the operator's tools (`ops-unopenable-history-stops-start`).

**How it showed.** A member was killed, and its open history file was given mode 000. Each start exited with "Permission denied".

**Cause.** A start set such a file aside if [a read of it failed](ops-failed-history-read-stops-start.md), but not if opening it did.

**Fix.** It tries for 5 s, and then renames the file to `.unread` too. The file is tried again, and its commits are fetched meanwhile. A failed sync still stops the start.

**Cost.** None.

**Test.** `store` `a_file_that_was_left_open_and_cannot_be_opened_stops_no_start`.
