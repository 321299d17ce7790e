# A retired peer counted among "all three others"

## Found

By an independent test of ordering, recovery and handovers, with the script `order-retired-peer-counts-as-a-witness`.

## How it showed

A member with an empty disk took the old holder's answer for the new one's, signed a round twice, and was convicted.

## Cause

On its way through the old epoch it links with the old holder. Responses were kept by seat, and outlived the handover.

## Fix

A seat's response goes when the seat changes hands, with the floor and waits that rest on it. None is taken from a link that still leads to a member that has left. When a link moves, fetches get a new name that the old holder cannot guess, so its late answers count for nothing.

The rest that was kept by seat goes with the link too: claims, timing, requests to relay, the debt for wasted work, unchecked signatures and dissent.

## Cost

One more fetch from each member at a handover.

## Test

`a_retired_member_is_no_witness_for_its_seat` in `crates/replica/src/tests/handovers.rs`.

## Tried, and left

Having a response name its sender's key. A retired peer that lies could name the new one.
