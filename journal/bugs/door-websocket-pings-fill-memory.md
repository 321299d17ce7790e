# One WebSocket filled a peer's memory

## Found

By a review of what the code assumes of its libraries, and then with the script `door-websocket-pings-fill-memory`.

## How it showed

A socket that sent pings and read nothing took a peer past 1 GB in 5 s.

## Cause

Tungstenite goes on reading while its pongs are blocked, and its write buffer has no limit by default. Pings were not charged.

## Fix

After a ping or a pong the socket is flushed before it is read again, so at most one pong waits, and the limit of 10 s on a stalled write closes it. Both count against the address's rate. Past that they are slowed and not refused, or a keep-alive would end a busy caller's streams.

## Cost

None.

## Test

`a_socket_that_pings_and_does_not_read_is_read_no_further` in `crates/api/tests/limits.rs`.
