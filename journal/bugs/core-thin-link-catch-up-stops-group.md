# A member behind a slow link was sent the log over and over

## Found

By an independent test of the core, with the script `core-thin-link-catch-up-stops-group`.

## How it showed

A member that lacked 8 MB had been sent 45 MB after 90 s at 4 Mbit/s, and stood still. With another member down, so did the group.

## Cause

An answer could be 4 MiB, and a fetch counted as lost after 0.5 s. So all three members were asked again and again, and the copies queued ahead of anything new. Each late answer also closed the repeat, and set off one more. Chunks of a checkpoint were given up after 2 s in the same way.

## Fix

A fetch says how large its answer may be: about what that link carried in a second. Waits follow the time that answers take, a repeat asks for little, and a numbered answer tells a slow link from a lossy one. The other two members get an eighth of the time each. A late member's chunks are asked of another only when nothing else is left.

The script's member was then back in 21 s, with 9 MB carried.

## Cost

Answers start at 64 KiB and double, so a first catch-up on a fast link takes about six more round trips. Wire 4.

## Test

`g3_a_member_behind_a_slow_link_is_not_sent_the_log_over_and_over` in `crates/replica/src/tests/scenarios.rs`, and `a_slow_link_carries_few_chunks_twice` in `crates/replica/src/checkpoint/transfer.rs`.

## Tried, and left

- A first answer of 256 KiB. Three of those, and their repeats, took most of the time at 320 kbit/s.
- Small answers from the two that only give a second opinion. A liar could then stay the supplier while it sent next to nothing.
