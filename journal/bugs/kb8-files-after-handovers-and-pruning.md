# A genuine file stops verifying for a stranger after handovers and pruning

## Found

Known as KB8 since entry 180.

## How it showed

Once two of a file's signers are replaced, a stranger needs the present members' word that its header is in their history. If they have pruned that commit, and the file was never renewed, nobody gives that word. It takes a retention on three members; by default all history is kept.

## Cause

Retired keys can make a file of the same form, so the file alone proves nothing, and members vouch only from commits that they hold.

## Fix

None. It is still open.

## Test

`members_vouch_for_a_commit_that_they_have_pruned` in `crates/peer/tests/peers/omissions.rs`, which is expected to fail.

## Tried, and left

A review of the design proposed that members keep each header's digest when they prune. That was worked through, and not built:

- It is 32 bytes for every commit, for ever. A stranger's free reads make commits, so at 100 a second it is 280 MB a day that no retention bounds, on just those peers whose operators asked for a bound.
- Two members must agree on a digest. Newcomers fetch only what is kept, and bare digests do not chain, so they could not check the old ones. After two handovers it would work only while both remaining members are up and honest, and after three not at all.

The lasting fix is the one in entry 180: a handover signs a root over its epoch's headers. Until then a file must be renewed with `verify --save` before its history is pruned.
