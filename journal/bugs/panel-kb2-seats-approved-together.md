# Seats that were approved together changed hands unheard (KB2)

## Found

The outside check first met it (journal 195). An independent test showed what was left, with the script `panel-kb2-seats-approved-together`.

## How it showed

Two seats were approved together while the other group was down. Two retired keys and one liar then showed a newcomer 10,000 BTC for 6,000.

## Cause

Only `member approve` checked that other groups knew the last handover, and only when it was run. Consents that already stood took effect one after the other.

## Fix

Under `HeardHandovers` the ledger decides. In an epoch's first commit it sends every other group an empty message, and it chooses no replacement until half have acknowledged theirs (`market/src/members/tidings.rs`).
A ledger pins a header's handovers before it applies anything under it, so the acknowledgement is proof. The command's own check is gone; it now reports why the ledger waits.

## Cost

One message to each group for each handover, said again every 500 ms to a group that is down. The next handover comes at most about a second later. A checkpoint has one more small section.

## Test

`seats_that_were_approved_together_change_hands_only_as_the_other_group_hears_of_them` and `a_group_pins_a_streams_handovers_before_it_acknowledges_them` in `crates/market/tests/ledger/members.rs`, and `a_member_moves_to_a_new_address_with_its_key_and_its_disk` on real peers.

## Tried, and left

- **Clearing all consents at a handover.** It left the check in a command that operators need not use, and made them approve again.
- **What was left seemed to have no fix.** Up to half of the other groups may have missed two handovers, and to a client that hears only those, "replaced" and "not replaced" look alike. The same goes for a client that hears nobody and has a roster under a day old.
  It could refuse to believe anything, but then any client that reaches only one group would get no answer, even to a cancel, to guard against two handovers and two stolen keys in one day.
  Waiting for all groups would let one dead group stop every handover, even of a liar.

## The rest, in format 5

That reasoning let handovers come at any pace. A gap between them, and a lease on the roster, end both cases (entry 251).
On real peers the old program showed 10,000 BTC for 6,000 to a newcomer, to a trader with an old roster, and over HTTP. Now each says `members unconfirmed`, and so does Python.
The tests are `crates/client/tests/lease.rs` and those of the gap in `crates/market/tests/ledger/members.rs`.
