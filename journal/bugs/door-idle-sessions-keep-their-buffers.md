# Idle sessions kept their largest buffers

## Found

By an independent test of bad input and guards (`door-idle-sessions-keep-their-buffers`).

## How it showed

1,000 idle sessions that had each sent 1 MiB held 1 GB, against a limit of 128 MiB.

## Cause

An emptied buffer was given back only at the next read, and only above 256 KiB. The limit counted the bytes in a buffer, not its size.

## Fix

A session's buffer is cut to what is left in it whenever frames are taken, and its empty write buffer keeps 4 KiB at most. The limit counts allocations, and what is encrypted but unsent. Peers' links keep their buffers as before.

## Cost

An allocation for each read of a client, and for each large answer.

## Test

`an_idle_session_keeps_no_buffer_of_its_largest_frame` in `crates/node/src/net/tests.rs`.
