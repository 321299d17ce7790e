# A spare that is many seconds behind was called ready

**Fixed.** A tester found it on real peers, with `group7-spare-far-behind-is-called-ready`.

**How it showed.** A busy group at three sites had a line of 20 Mbit/s to its spare. `status` showed 4/4, and stopping one member then stopped the group for 17 s.

**Cause.** The spare counted as caught up within 256 rounds. That is under a second in one room, but 12 s or more between sites. Any member's lag also counted only the blocks that it held, and not what it had run. And a spare on a thin line sees no lag at all, since it learns of later rounds only from the answers that are late.

**Fix.** [Entry 1761](../1761-behind-by-time.md). A member that is over 2 s behind, by any of four measures, is not ready, and `status` says why. If its group is working without it, it turns inputs away too.

**Cost.** `status` can show 3/4 for a few seconds after a burst. A spare whose line or processor is too slow for the load still falls behind. That is then the group's one fault, and is shown.

**Tests.** `a_spare_that_is_many_seconds_behind_is_not_called_ready`, which was an expected failure, and `a_member_is_ready_only_while_it_is_within_seconds_of_its_group`, in `replica`. On busy cores the script passed with nothing fixed, since the spare was fetching a checkpoint by the time that it looked. With 7,000 actions a second and a line of 6 Mbit/s it failed before the fix, with a stop of 37 s, and passed after it.
