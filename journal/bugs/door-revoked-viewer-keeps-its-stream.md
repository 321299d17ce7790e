# A revoked viewing key kept its stream

## Found

By an independent test of bad input and guards (`door-revoked-viewer-keeps-its-stream`).

## How it showed

A viewer that read every few milliseconds saw transfers made 11 s after its revocation was acknowledged.

## Cause

A read that the gate let in before the revocation was ordered and answered after it, and its answer opened the stream again for 12 s.

## Fix

Peers remember which accounts have revoked a key in the last minute or two. A member hands on a reading of such an account only if its ledger still lets that read's key in. That holds too for a member that is only the broker. A broker of another group opens no stream on a reading that is older than a revocation which it has seen.

## Cost

For that time, a granted key's read of such an account waits for the ledger once more.

## Test

`reads_that_race_a_revocation_open_nothing_past_it_at_any_broker` in `crates/peer/tests/peers/privacy.rs`.

## Tried, and left

A list of revoked keys would be wrong at a broker that misses a later grant.
