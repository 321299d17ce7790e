# `/v1/prepare` stamped all its callers as one program

## Found

By an independent test of the command line, the Rust library and the HTTP API, with the script `api-prepare-shares-one-session`.

## How it showed

Two programs used one broker. A grant that had not seen a revocation gave the key back, and posted the other way round the revocation was refused as `superseded`.

## Cause

Drafts took the session of the broker's own client. Within a session the sequence number decides, and nothing needs to be cited.

## Fix

Each draft draws a session, unless it names one with a sequence number. A draft that sets the switch reads its group first, so that it cites the setting before it.

## Cost

An HTTP program that quotes again without waiting for its own cancel-all must name a session, or its quote is refused as `stopped`. Preparing a switch takes one read.

## Test

`drafts_share_a_session_only_if_they_name_it` in `crates/api/src/draft.rs`.
