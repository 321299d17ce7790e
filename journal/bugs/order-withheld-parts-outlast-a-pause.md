# Withheld parts and a short pause stopped a group for good

## Found

By an independent test of ordering, recovery and handovers, with the script `order-withheld-parts-outlast-a-pause`.

## How it showed

One member gave no parts, and the spare was paused for 20 s. Afterwards the spare was 10,000 rounds behind and the group never answered again, even with all four restarted and honest.

## Cause

While a commit waited for its keys nothing more was decided, so its successors' inputs counted as unordered and kept rounds running. A fetch could list 2,048 held blocks and an answer had 1,024, so past 3,072 the same answer came for ever. No fetch was ever complete, and a member that is not caught up gives no parts.

## Fix

This is one of five faults in how a commit got its parts. They have one design, at the top of `crates/replica/src/unseal.rs`; the others are [the backlog](record-liar-slows-group-after-handover.md), [KB15](kb15-parts-shown-to-some.md), [KB27](kb27-jump-by-signing-twice.md) and [the checkpoint](order-stuck-at-a-sealed-checkpoint.md).

- No input starts a round more than 8 past a commit that waits. Rounds that a liar starts are joined at a gap that grows to a second.
- A fetch names a page of rounds, and lists what it holds of those.
- Deciding a round read the whole DAG above it, and opening read every recent block at each turn. Both now cost the same whatever the backlog.

A group that dd38be1 had left stuck 9,000 rounds deep answered 2 s after it started on this release, also with the liar gone.

## Cost

Inputs wait in the queue while a commit cannot open, so a long wait turns orders away. Fetches changed form, under wire 4.

## Test

`rounds_stop_while_a_commit_waits_for_parts`, `a_log_with_thousands_of_blocks_past_an_unopened_commit_opens` in `crates/replica/src/tests/sealing.rs`, and `random_faults_leave_no_seal_unopened` in `random.rs`, which passed 300 seeds.

## Tried, and left

- A hard stop on rounds. Members wait at different commits, so one that owes parts could lack the parents for its block.
- A longer list in a fetch. Any length is some minutes of stall.
