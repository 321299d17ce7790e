# A history file that a start could not read is called no longer kept

**Found by** an independent test of the fixes to history (`ops-unread-history-called-no-longer-kept`).

**How it shows.** One member alone keeps all history. It is killed, and reads of its open history file fail for over 5 s of its next start. The sound file is renamed to `.unread`. The member is ready and denies that history, so `trades` gives 1 of 4, and the audit fails. Renaming the file back by hand mends it.

**Cause.** The [fix that keeps such a file](ops-archive-read-error-deletes-history.md) does not put it among those that the scrubber tries again, and later starts pass over it. Format 3 deleted it.

**Fix.** Each start lists the `.unread` files among those that the scrubber tries again, at once and then every 5 s. Meanwhile their heights are "busy", and count among those that the member
tells the others it keeps. A file that reads whole gets its proper name back. Its last height is unknown, so it is taken to end where this run begins to append. It is deleted once other files have all of that.
A second such file with the same first height no longer replaces the first.

**Cost.** While a bad sector's commits cannot be had from any member, this member answers searches that span them with "busy".

**Test.** `store` `history::a_file_that_a_start_could_not_read_is_not_denied_and_is_taken_back_once_it_can_be`.
