# ops-retention-frees-no-space: a new retention freed nothing

**Who found it.** An independent test of the operator's tools.

**How it showed.** Two members that were short of space set a retention and restarted. Their history stayed, and the group went on refusing orders.

**Cause.** History was trimmed only when a file filled, which a group that refuses orders hardly does.

**Fix.** It is trimmed at the start too.

**Cost.** None.

**Test.** `a_new_retention_frees_space_at_the_start_and_says_where_history_begins`.

**It seemed to come back,** since its script failed in about half of the runs. History was trimmed in each. The script's load now ends close to the first checkpoint, and one of 2.3 MiB raises the reserve from 8 MiB to 12.5.
The script filled the disk by the lower figure, so the 2.5 MiB that it freed were too few. Filled by the true reserve, it passed 5 runs of 5, two of them with a checkpoint.

**It seemed so again** under format 6, so we printed each member's status at the end of 24 runs. The 20 that had no checkpoint passed. The 4 that had one failed, with 9.6 to 10.3 MB free of a reserve of 13.1 to 13.8.
Those members were short, as the manual defines it, and their status said so.
