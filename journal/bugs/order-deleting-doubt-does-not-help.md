# Deleting `doubt` did not let a peer go on

## Found

By an independent test of ordering, recovery and handovers, with the script `order-deleting-doubt-does-not-help`.

## How it showed

With one member gone for good, the operator did as `status` said. The mark came back at every start, and the group stayed down.

## Cause

The others remembered a block of its that had come too late for any log. Each start found that above the disk, and took it for news. After a kill the same held for fetched blocks, since a member in doubt never synced.

## Fix

A member in doubt logs and syncs the highest round that it has found itself to have signed. A later start signs only above that round, and takes nothing up to it as news.

## Cost

A new kind of log entry, under disk 4, and a sync or two while in doubt. A peer that is stuck so under format 3 needs one start on this release before `doubt` is deleted.

## Test

`a_member_whose_operator_clears_the_doubt_goes_on` in `crates/replica/src/tests/amnesia.rs`. The model check of signing covers the entry.

## Tried, and left

A second file that shows the operator's word. It would also excuse later losses, as when a snapshot with that file is restored.
