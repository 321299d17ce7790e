# ops-repair-fills-the-disk: fetching history filled the disk

**Who found it.** A second independent test of the operator's tools, with a stand-in for a network share.

**How it showed.** A member with an archive came back on an empty disk, fetched faster than the archive wrote, filled the disk, exited, and could not
start again.

**Cause.** Repair knew of the retention, and nothing of free space.

**Fix.** A pass fetches only what fits above a quarter more than the reserve, counting what it has fetched since the last look. Then it has that
written out, and waits for the next look.

**Cost.** A member whose disk cannot hold its history stays not ready, and says that it is fetching.

**Test.** `a_member_fetches_history_only_while_its_disk_has_room_for_it`.
