# After some handovers the panel filled up, and escrow stayed locked

## Found

By an independent test of the panel, with the script `panel-handovers-fill-the-panel`.

## How it showed

After 20 handovers in one group its partner stopped, and 6,553 of 12,288 iocs still held escrow 43 s later, though the group reached a quorum.

## Cause

A panel group stored, and charged, the proposer's whole lineage for each case. Past 40 MiB it refused ballots, and it forgets nothing until the absent partner is back.
Early steps and reordered messages were weighed in the same way. Even with no handover, a full window in both directions did not fit: each case was charged the whole bundle that it came in.

## Fix

Witnesses are [abridged as they arrive](panel-oversize-decision-splits-a-sweep.md), which holds for all three stores. The panel does not charge for the one handover that is left, and charges a proposal to abort a quarter of its record (`charge` in `commit/src/acceptor.rs`).
What rules 3 stored is abridged and charged anew at the upgrade, so a panel that is full has room at once.

## Cost

An over-faulted proposer can make a panel group store about five times the nominal 128 MiB.

## Test

`the_panel_holds_a_full_window_in_each_direction_at_the_last_epoch` in `crates/commit/tests/engine/handovers.rs`: 32,768 fills at 256 handovers. Under rules 3, 10,180 of 16,384 stayed open at 20. The script frees all escrow in 7.1 s on busy cores.
Also `a_panel_that_rules_3_have_filled_has_room_after_the_upgrade`.

## Tried, and left

- **Three times the limits.** It passed, but let every kind of flood grow three times as far.
- **Smaller bundles.** At 16 cases a full window still only just missed, with eight times the messages.
- Fills of three or more groups still share one 40 MiB for each proposer, which is some thousands of proposals to commit.

## Wide sweeps

Of 5,400 sweeps of 64 legs, all caught by one cut between their certificate and their pairs, 436 stayed in doubt. Each mark there carries 63 trades.

A group now [books room for its marks](../775-booking-room-on-the-panel.md) as their sizes become known, and refuses what might not fit (P8). The test is `thousands_of_wide_sweeps_in_doubt_do_not_fill_the_panel`, which had been an expected failure.
