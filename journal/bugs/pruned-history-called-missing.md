# Pruned history was called missing after a restart

**Found by** an independent test of the core.

**How it showed.** Once its files had been packed, a restarted member said that it lacked what it had pruned.

**Cause.** The height was kept only in memory, and packing had made room below it.

**Fix.** An empty `.pruned` file names the height and the retention. A larger retention sets it aside.

**Cost.** One more file in `history/`.

**Left.** A disk of format 5 has no such file until it next prunes.

**Test.** `store` `what_was_pruned_is_not_wanted_after_a_restart_unless_the_retention_has_grown`.
