# A stray log refused a start, now and then (KB32)

**Found by** the project's own test `a_backup_a_stray_log_and_a_snapshot_each_get_their_due`, which failed once under load. No release had it.

**How it showed.** With another peer's log files in its directory, a peer refused to start over a `.tail` file, where it should set them aside.

**Cause.** A [check for a copy that left out its mark](ops-copy-back-undoes-trades.md) refused any unclaimed file that starts just where the log ends. Two peers' logs are about as long, so one of the other's files could start there by chance.

**Fix.** Only the first file of an unclaimed log counts. A copy that goes on from this log has a new number, and nothing under it before that point.

**Cost.** None. A pruned log of another peer can still start there by chance; that start is refused with the file's name, and loses nothing.

**Test.** `store` `strays::another_peers_file_that_happens_to_start_where_the_log_ends_is_set_aside`.
