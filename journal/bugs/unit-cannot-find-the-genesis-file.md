# The systemd unit cannot start a peer that was set up by the manual

**Fixed.**

**Found by** an independent test of format 6 with other people's tools.

**How it showed.** The unit has the config, key and genesis file in one folder. The peer looked for `../genesis.json`, and did not start. The release archive's `examples/node.toml` had the same path.

**Cause.** [The fix for the container](container-cannot-find-the-genesis-file.md) made that path relative. No one path suits both layouts.

**Fix.** If a relative genesis or asset file is not there, the peer takes the one of that name beside its config. That also mends configs that 0.6.0 wrote. Copying the files into each peer's folder was not chosen, since the roster file lies beside the genesis file, and a firm's peers and commands share it.

**Test.** `a_peer_starts_with_all_its_files_in_one_folder_as_the_systemd_unit_has_them`. No real systemd was run.
