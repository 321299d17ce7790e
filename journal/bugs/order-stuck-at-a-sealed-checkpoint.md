# A member that stopped at a sealed commit with a checkpoint never caught up

## Found

By an independent test of ordering, recovery and handovers, with the script `order-stuck-at-a-sealed-checkpoint`.

## How it showed

It stayed `joining` while the others offered it that very checkpoint, and the group stopped with one more member down.

## Cause

A checkpoint counted as ahead only at a later round. This member had decided the round, and not executed it.

## Fix

A checkpoint of the same round is ahead too, if its number is higher (`Position::is_beyond`). A member numbers a checkpoint only when it has executed that commit.

## Cost

None.

## Test

`a_member_that_stopped_at_a_sealed_commit_takes_the_checkpoint_of_that_commit` in `crates/replica/src/tests/sealing.rs`.
