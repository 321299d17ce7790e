# A history file that a start could not read is called no longer kept

**It is open,** and no fix has been tried.

**Found by** an independent test of the fixes to history (`ops-unread-history-called-no-longer-kept`).

**How it shows.** One member alone keeps all history. It is killed, and reads of its open history file fail for over 5 s of its next start. The sound file is renamed to `.unread`. The member is ready and denies that history, so `trades` gives 1 of 4, and the audit fails. Renaming the file back by hand mends it.

**Cause.** The [fix that keeps such a file](ops-archive-read-error-deletes-history.md) does not put it among those that the scrubber tries again, and later starts pass over it. Format 3 deleted it.

**A way to fix it.** Try each `.unread` file at every start and scrub, and answer "busy" for its heights meanwhile.

**Test.** `store` `history::known_issue_a_sound_file_that_a_start_could_not_read_stays_aside`, which is expected to fail.
