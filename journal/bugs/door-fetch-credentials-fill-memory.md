# Fetches' credentials filled a broker's memory

## Found

By an independent test of bad input and guards (`door-fetch-credentials-fill-memory`).

## How it showed

120 fetches of 1 MiB took a peer past 2 GB.

## Cause

Half a million empty records are 1 MiB on the wire and 20 MB decoded. The broker charged nothing for credentials, and kept them until the fetch ended.

## Fix

A session pays for credentials what each member will charge its broker, and that now counts records too. Fetches under way are counted by their size in memory: 32 MiB for all sessions, and past that 16 KiB for each, so that a flood leaves room for small ones.

## Cost

While strangers hold all 32 MiB, a fetch with large credentials is told busy.

## Test

`fetches_with_large_credentials_are_held_within_a_bound_and_small_ones_still_pass` in `crates/peer/tests/peers/floods.rs`.
