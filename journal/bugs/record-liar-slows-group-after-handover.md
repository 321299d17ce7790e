# A backlog of sealed commits never drained

## Found

By an independent record of clients under faults, with the script `record-liar-slows-group-after-handover`, and by an independent load test, with `stress-withheld-parts-between-sites`.

## How it showed

After a handover beside a liar, or with a liar between distant sites, a group stayed 5 to 12 s behind and refused most fills, long after the cause.

## Cause

Parts went with a vote only while the member had no commit waiting. Otherwise it gave them for the one commit that waited. So a group that was behind opened one commit a round, and each round ordered another. The complaint against the liar was renewed only while a commit waited, so it lapsed as soon as the spare stood in, and the stall came back.

## Fix

A member looks ahead through the DAG, and gives its parts for every round that is decided (`order/lookahead.rs`). It stops at a commit with an approval, since no round after the epoch's last ever commits. One opened commit at a time is watched until all its parts are due, which keeps the complaint.

The scripts then gave a median wait of 0.16 s where dd38be1 gave 13.8 s, and no refused taker between sites.

## Cost

None beside that of [KB27](kb27-jump-by-signing-twice.md).

## Test

`a_backlog_of_sealed_commits_drains_while_the_liar_and_the_load_go_on` in `crates/replica/src/tests/sealing.rs`.

## Tried, and left

A queue of decided commits, with the member's own position moved past them. Blocks that hold the first one's parts would then count as settled, and be neither kept nor fetched. So the look ahead runs on a copy of the position.
