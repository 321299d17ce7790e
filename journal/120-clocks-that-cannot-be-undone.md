# Clock errors that cannot be undone

## Problem

Group time never falls, so any error that moves it ahead stays. Three were known in the first release:

- A liar read 0 and was replaced. Its successor's true reading earned the seat a credit of half the step. One new liar then
  made that the second highest, and group time went 28 years ahead (unit test).
- A member woke from a 60 s pause and put an input in a round whose other blocks were 60 s old. The input got their time (unit test).
- All four clocks of a group were a year ahead for 40 s. After 30 s the members believed them, and the group then refused
  every expiry and other groups' sweeps (real peers).

Entry 23 had left the first alone because a fix changes an ordered rule. Rules now have versions (entry 121).

## No memory

We first meant to forget a seat's reading at a handover. That mends the case and not the kind: a liar that has merely stopped
lying leaves the same credit. Then we saw that the credits had become needless. They kept time running after clocks went back,
and since entry 23 each member does that in its own readings. Group time is now the second highest reading of one commit.

## An input in an old round

| Option | Verdict |
|---|---|
| The member keeps its inputs out of a round that looks old | It may sign before it has read the others' blocks from its socket. |
| Put off the whole round if a block with inputs is far ahead of it | One fast clock or liar would add a round to half of all commits. |
| Put off that block alone (chosen) | It is ordered as an ancestor of the next round, whose votes came after it. A fast clock delays only its own inputs. |

Only the last was built. A liar that links the early block and reads low can still give it the old time; that needs a pause and a liar at once.

## A year ahead

| Option | Verdict |
|---|---|
| Let group time fall, and keep the spent admit-by times closed | A true way back. But every timer, stop and expiry in the ledger would need two clocks, and the auditor, statements and clients all rely on headers' times never falling. Not built. |
| Never leap, only run at double speed | A group that was switched off for a week would take a week to catch up, and a restart with wrong clocks looks just like that. |
| Leap only if other groups' clocks agree (chosen) | The error never enters the ledger, so no old request can run again. |

A member asks three members of each of two other groups, and only when it is about to leap, so it costs nothing in normal running. It takes the second
highest answer: one liar cannot bear out a wrong clock, and one slow clock cannot hold back a right one. At first it asked the holders of its own seat in four groups.
The simulator soon made three of those censors, and a new group waited 394 ms.

What is left: a group that has already leapt, under the first release or while no other group could be reached at its start,
comes back only at half speed.

Tests: `order/group_time.rs`, `wall_clock.rs` and the `g5_` scenarios in `crates/replica`; `a_group_whose_clocks_are_a_year_ahead_keeps_the_true_time` in `crates/sim`.
