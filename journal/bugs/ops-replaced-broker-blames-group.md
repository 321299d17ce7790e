# A replaced broker blamed the group

## Found

By an independent test of the operator's tools, with the script `ops-replaced-broker-blames-group`.

## How it showed

Its first reads were held for 5 s and ended in 504, where later ones got `catching_up`.

## Cause

The API took each new connection to its peer as ready, and a call under way did not end when it proved not to be.

## Fix

Nothing is sent on a new connection until the peer has said that it is ready. After 2 s the call gets `catching_up`.

## Cost

The first call after an idle spell waits up to 2 ms longer.

## Test

`the_peer_is_left_alone_until_a_call_needs_it` in `crates/api/tests/limits.rs`, which had expected the 504.
