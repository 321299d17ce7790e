# Deleting an old folder of staged programs lost a quiet group's ledger

**Fixed.** Found by a tester on real peers, with `ops8-tidied-upgrade-folder-loses-the-ledger`. An earlier tester's `ops7-damaged-export-stops-an-upgraded-peer` has the same root.

**How it showed.** A group had upgraded, and had written under 16 MiB of log since. Its operators deleted `upgrade/7`, as the manual allowed. When all four then restarted together, each began from the genesis file, and the group never certified anything again. One wrong bit in `upgrade/7/signed` kept a member down, as "another network's disk".

**Cause.** Until a group has made a checkpoint of its own, its ledger is the exported rows, and their only proof was that file. It lay beside 150 MB of programs, in a folder that looked like litter, and nothing checked it before it was believed.

**Fix.** Taking a directory over copies the signed export to `began-with`, beside the label, and only that copy is read. An export whose signatures do not verify counts as absent, so the member fetches the ledger from its mates.

Making a checkpoint straight after an upgrade would have left the same gap for a shorter time, and doubled the upgrade's longest step.

**Left.** Release 0.7.0 cannot be changed, and is also the helper that exports its disks. So the changelog says to keep `upgrade/7` until the peer runs format 8.

**Test.** `a_ledger_outlives_its_folder_of_staged_programs_and_a_damaged_export`.
