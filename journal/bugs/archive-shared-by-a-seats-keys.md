# A seat's old and new keys shared one part of the archive

**Found by** an independent test of the operator's tools, by reading. A test of the store confirmed that both got one directory. It was not run on real peers.

**How it showed.** With one `history_archive`, a newcomer took the outgoing peer's files for its own. Each one's retention could delete the other's, and both wrote their drafts to one name.

**Cause.** A part was named by network and seat alone.

**Fix.** An empty file `held-by-KEY` claims a part. A peer that finds another key's there makes a part beside it, with its key in the name. No part is renamed, so an upgraded peer keeps its own, and so does one on an empty disk.

**Cost.** A newcomer [needs links to the old key's files](ops-key-change-drops-only-archive.md), and the operator deletes the old key's part. Format 3 makes no claim, so start the outgoing peer on format 4 before its successor.
Two keys that first start at the same instant may both claim a part, and each then leaves it at its next start.

**Test.** `store` `a_seats_new_key_leaves_the_old_keys_archive_alone`.
