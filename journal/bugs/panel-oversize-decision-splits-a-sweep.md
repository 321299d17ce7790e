# A decision of over 2 MiB settled a fill by halves

## Found

By an independent test of the panel, with the script `panel-oversize-decision-splits-a-sweep`.

## How it showed

After 136 handovers in each of 8 groups, a sweep was certified as refused while 28 of its 29 legs traded. In a driver of the ledger, a plain trade among 60 such groups lost the seller its asset.

## Cause

Every signed header carries its group's whole lineage, up to 193 KB, and a Decided encloses a header for each pledge and each acceptance. A message of over 2 MiB was acknowledged and ignored.
Its sender took the acknowledgement as "told" and had the panel forget, so the partner's own appeal then got an abort. In the same way a witness of over 1 MiB was skipped, and a commit without it counted as an abort.

## Fix

Under `PinnedWitnesses` and `DrainingStreams`:

- Whatever is acknowledged is applied. The bound moved to the sender (`commit/src/enclosures.rs`), and a panel group refuses the ballot of a proposal that no promise could show.
- A witness carries only its last handover, and the reader takes the rest from its pins. An extract is abridged once, as it arrives, so nothing that the ledger keeps grows with the epoch either.
- No witness is skipped for its size. One that cannot be checked, or for which there was no room, leaves the fill in doubt (P7, and [KB5](kb5-retired-keys-forge-an-appeal.md)).
- A message that rules 3 left unacknowledged is abridged when it is said again, so it arrives after the upgrade. A fill that has already split stays split.
- A gateway cuts a commit's records for one group into extracts of about 2 MiB. One of over 8 MiB fitted in no block, and was dropped.

## Cost

A client makes an enclosed acceptance whole from its roster, or else fetches it from that panel group. Clients of the last release always fetch, for groups with two or more handovers.
The ledger's engine holds a second copy of the pins.

## Test

`a_sweep_settles_whole_at_the_last_epoch_and_no_message_passes_its_limit` in `crates/commit/tests/engine/handovers.rs`. Under rules 3 its home aborts while eight groups settle, on a Decided of 2,395,560 bytes; now no record reaches 128 KiB.
Also `a_decision_that_rules_3_made_too_large_arrives_after_the_upgrade`, and `a_message_that_is_acknowledged_is_applied_whatever_its_size` in `backlogs.rs`. The script ends with 29 of 29 legs traded.

## Tried, and left

- **Each lineage once in a message.** Sixty of them are 11 MB, more than a block holds.
- **Leaving a large message unacknowledged.** An over-faulted proposer can make a sound group's promise large, so it could have stopped a stream between two sound groups for good.
- **No handover at all in a witness.** A group that is cut off from another just as that one has a handover could then not end its fills with the panel alone.
- **Sending lineages on each stream.** It takes a new message and state for each pair of groups, and would help only a reader that has missed two handovers.
- The first test did not split under rules 3: the home's own, smaller Decided saved the maker. It takes a home that has conceded, and is cut off too.
