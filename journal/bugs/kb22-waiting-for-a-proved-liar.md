# A group waited ever longer for a member that had provably lied

## Found

KB22. The simulator, at `--only liars --seeds 9523235` ([journal 194](../194-two-faults-that-default-seals-showed.md)).

## How it showed

Inputs waited over 300 ms for a block, against a limit of 250.

## Cause

Traced in dd38be1, with a line printed for each block. The liar's twins split the votes on its slot of round 2, which then needed an anchor. With 20 ms of jitter the anchors were undecided too, up to round 13. The liar could lose its slot only through a decided round. Past eight undecided rounds members wait for every slot holder, twice as long every second round, in case they have wronged a distant one. So they waited 90, 180, 180 and 360 ms for the liar, though all three held proof against it.

## Fix

That wait leaves out a member against which there is evidence. With only this changed, dd38be1 passes the seed.

## Cost

None.

## Test

`g2_no_backlog_makes_a_member_wait_for_one_that_has_lied` in `crates/replica/src/tests/alone.rs`, on a DAG made by hand.

## Tried, and left

The seed itself is no test. It also passed once parts followed the decision, which only moved its timing. Seven hundred seeds of the toy group did not reach the stall.
