# ops-interrupted-upgrade-stops-group: an upgrade that was cut short looked like a restored disk

**Who found it.** A second independent test of the operator's tools, with a stand-in for a network share.

**How it showed.** A member that was killed in its first start after format 2 took its own disk for a copy. With another member down the group
stopped.

**Cause.** Format 2's fingerprints rest on the status time of `identity`. That file was replaced first, and the old time lived only in memory.

**Fix.** The old time is written to `earlier-identity` first, and removed once the log has its mark.

**Cost.** One more small file is synced, once.

**Test.** `an_upgrade_that_is_cut_short_casts_no_doubt`.

**Tried or considered.** Writing the mark before `identity` would let the older program start in between, on a mark that it does not know.
