# A copy of a directory of format 5 started beside its twin

**Found by** an independent test of the fixes to history and disks.

**How it showed.** A member was moved to a host with the new programs while its old peer ran. Both signed, and all four members kept evidence.

**Cause.** The start handed over to `harbourline-format-5`, which looks for no twin, before it had looked itself.

**Fix.** It looks before it hands over.

**Cost.** The same wait as at any other start.

**Test.** `cli` `a_copy_of_a_running_members_directory_of_the_last_format_waits_for_it`.
