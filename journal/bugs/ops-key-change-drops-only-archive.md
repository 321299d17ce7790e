# A change of key, as the manual gave it, deleted a group's only full history

**Found by** an independent test of the operator's tools (`ops-key-change-drops-only-archive`). No release had it: it came with [a part for each key](archive-shared-by-a-seats-keys.md).

**How it showed.** The one member that kept all history changed its key, with the same `history_archive`. The new peer was ready with 125 commits missing. The manual then said to delete the old key's part, and the audit failed for good.

**Cause.** The new key began with an empty part. An outgoing peer serves nothing, and `ready` only means that no present member has more.

**Fix.** At each start a peer makes hard links in its part to the files of the seat's other parts. Either key's retention then deletes only its own links. The manual now says to keep the old part and data until no commit is missing.

**Cost.** A start lists those parts. Each file is [linked only once](ops-inherited-files-come-back.md).
An archive with no hard links gets a warning, and the operator must move the files. `status` [shows them as lacking](new-key-writes-off-the-only-history.md) until then. What the old key archives after the new peer's start is linked only at the next, or fetched from the other members.

**Not chosen.** Copying, which could keep a peer down for hours. Moving, since the old peer still serves until the handover.

**Test.** `store` `a_seats_new_key_keeps_what_the_old_key_archived`.
