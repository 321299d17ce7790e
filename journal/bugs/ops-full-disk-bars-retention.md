# ops-full-disk-bars-retention: a retention could not free a full disk

**Who found it.** An independent test of the operator's tools.

**How it showed.** A member's disk filled until it exited. With a retention set, each start still failed with "No space left on device".

**Cause.** A start made new log files, and copied the open history file to lose its torn end, before it applied the retention.

**Fix.** The retention comes before both. If there is still no room for the copy, the torn end is cut off in place, and the retention is applied again.

**Cost.** Cutting writes the file's last page again, so a power cut just then could damage a block, which is fetched again. That is why a copy is still tried first.
The first start after an upgrade writes `identity` before all this, and needs room for it.

**Test.** `a_torn_end_is_cut_off_with_no_room_for_a_copy` and `the_retention_makes_room_before_a_start_writes_to_the_log`.
