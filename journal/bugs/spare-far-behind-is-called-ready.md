# A spare that is many seconds behind is called ready

**Open.** A tester found it on real peers, with `group7-spare-far-behind-is-called-ready`.

**How it showed.** A busy group at three sites had a line of 20 Mbit/s to its spare. `status` showed 4/4, and stopping one member then stopped the group for 17 s.

**Cause.** The spare counts as caught up within `SPARE_LAG`, 256 rounds. That is under a second in one room, but 12 s or more between sites. The lag also counts the blocks that it holds, and not what it has run. Both should be bounded by time. That was not tried.

**Test.** `known_issue_a_spare_that_is_many_seconds_behind_is_called_ready`, in `replica`.
