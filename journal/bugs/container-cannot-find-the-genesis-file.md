# The container cannot start a peer that was set up by the manual

**Found by** an independent test of the operator's tools.

**How it showed.** A peer whose folder had another path, as under the container's mount, did not start.

**Cause,** from reading the code. `member config` writes the genesis file's absolute path.

**Open.** No fix has been tried.

**Test.** `test_known_issue_a_peers_folder_cannot_be_mounted_elsewhere` is expected to fail.
