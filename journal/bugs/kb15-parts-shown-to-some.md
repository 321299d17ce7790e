# A commit that one member had opened could stay shut for the others

## Found

KB15. A test of races beside a liar showed the stall ([journal 194](../194-two-faults-that-default-seals-showed.md)). A review of the design found that the fix of that time was a list in memory, of four commits.

## How it showed

One member opened a commit with a liar's parts and never gave its own. Another lacked the liar's, so it had two members' parts for ever, and the group could not certify.

## Cause

What a block said of parts depended on who read it. A member that found the block void dropped its parts, and one that had checked the other half used them. And only a member's first word on a seal counted, so the order of twins mattered.

## Fix

Opening is now a function of the set of blocks held, and more blocks never take a part away. Parts count in void blocks, and every word counts. A member uses only blocks that it has logged and that a member at the same commit would fetch. So whoever fetches from one that has opened a commit opens it too, and one that has not opened it gives its own parts. The list is gone, and nothing rests on memory.

## Cost

Each block keeps a copy of its parts.

## Test

`a_commit_that_one_member_has_opened_opens_for_all` in `crates/replica/src/tests/sealing.rs`, which is the first test to reach the stall. It restarts the member that opened the commit.

## Tried, and left

- Giving parts for old rounds when a mate is seen to stay there. A member that has left the epoch can put them in no block.
- Sending parts outside blocks. They would be in no log, so a member with an empty disk could not open that commit later.
