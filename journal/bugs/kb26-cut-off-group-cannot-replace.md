# A group that was cut off could not replace even a known liar (KB26)

**Partly fixed.**

## Found

By design, when `member approve` began to ask the other groups (journal 195).

## How it showed

A group that had ever had a handover got no other while it reached under half of the other groups.

## Cause

The command asked afresh each time, so a handover that all had known for years counted as unheard.

## Fix

The ledger now [learns once](panel-kb2-seats-approved-together.md) that its last handover was heard, and remembers. So a group that is cut off can have one handover. That is enough for the one faulty member that a group may have.

## Cost

None beyond that of KB2.

## Test

`a_group_that_is_cut_off_can_replace_one_member` in `crates/market/tests/ledger/members.rs`. Expected to fail: `known_issue_a_group_that_is_cut_off_cannot_replace_a_second_member`.

## Tried, and left

**A second unheard handover cannot be allowed in general.** Two retired keys and one faulty member are three signers of the last epoch that the others know, and a newcomer has nothing else to go by. That is KB2.
A second handover of the same seat retires no more keys of that epoch, and [is now allowed](../421-a-second-unheard-handover.md). So is a change of address.

## Why no rule can allow it

Let G give two seats new keys while it reaches only the groups P. Let a new client believe G on the word of G and the groups Q. Suppose that P and Q share none.
The client then hears Q, which knows of no handover, and two retired keys and a liar that answer for G. It gets just the bytes that it would from a sound G with one member down, and believes a forgery.

So every P must meet every Q. With P empty, as when G is cut off, no Q does. Among three groups, P can be either other group alone only if Q is both. One group that is down would then stop every client of the network, in place of one second replacement.
Keys that expire by themselves would need a client to trust its date, and would end a group that was down for that long.
