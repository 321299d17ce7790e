# ops-status-misses-slow-spare: a resting spare's slow disk was not named

**Who found it.** A second independent test of the operator's tools.

**How it showed.** With seat 3's syncs at 80 ms, `status` named nothing in a calm group, and went on naming a disk that had recovered.

**Cause.** A resting spare makes no syncs, so its figure was of long ago.

**Fix.** A call for its status has a member that has not synced for 2 s time two syncs. `status` asks again 200 ms later.

**Cost.** `status` takes at least 200 ms. Anyone can make an idle member sync once a second.

**Test.** `an_idle_disk_is_timed_afresh_when_its_status_is_asked_for`.

**Tried or considered.** A standing timer would grow a quiet group's log for ever, since only ordered bytes bring a checkpoint.
