# The container cannot start a peer that was set up by the manual

**Fixed.**

**Found by** an independent test of the operator's tools.

**How it showed.** A peer whose folder had another path, as under the container's mount, did not start.

**Cause.** `member config` wrote the absolute path of any file outside the peer's own directory.

**Fix.** A path that is given as relative stays relative, as seen from the config. So the peer's directory and the genesis file move together. A directory that moves alone now needs its `genesis` corrected, or an absolute `--genesis`.

**Test.** `a_peer_starts_in_a_folder_that_has_another_path_as_under_a_containers_mount`. No real container was run.
