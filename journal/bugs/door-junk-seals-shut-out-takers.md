# Junk seals took others' slots

## Found

By an independent test of bad input and guards (`door-junk-seals-shut-out-takers`).

## How it showed

One address posted 400 small seals a second, each claiming 255 of a block's 256 slots. A quarter to a half of another trader's iocs were refused.

## Cause

A seal was charged by its size alone, and all HTTP callers are one sender to the peer.

## Fix

At every hop a seal weighs 8 actions for each slot after its first, which is what a true request of that size weighs. The API charges those slots to the address, at twice its rate of calls. A plain request that the broker will seal pays the same.

## Cost

An address can post about 8,000 takers a second in large batches, where it could post 128,000.

## Test

`a_seal_pays_for_the_slots_that_it_claims` in `crates/peer/tests/peers/relayed_seals.rs`; `an_address_pays_for_the_slots_that_its_seals_claim` in `crates/api/src/addresses.rs`.
