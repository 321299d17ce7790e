# A deleted archive file came back at each start

**Found by** a reading of [the fix](ops-key-change-drops-only-archive.md) that made it. No release had it.

**How it showed.** After a change of key, a file that was deleted from the new key's part of the archive was there again after a restart, for as long as the old key's part had it.
That held whoever had deleted it: the operator, the retention, or the scrubber once it had replaced a damaged file.

**Cause.** Each start linked every file that the part lacked.

**Fix.** The part lists what it has had in `inherited`, which is written once the links are durable. A start links only the rest.

**Cost.** A file that is deleted by mistake is fetched from the other members, like any other. If they lack it, delete the list and restart.

**Test.** `store` `an_inherited_file_that_was_deleted_stays_deleted`.
