# Frames of pings stopped a group

## Found

By an independent test of bad input and guards (`door-ping-frames-stop-a-group`).

## How it showed

240 sessions with no key each sent one legal frame of a million pings, and the group answered no read for about 20 s.

## Cause

A frame was decoded whole before anything was charged. The event loop rationed the bytes that it read, not the frames that it completed, so all came in one turn. `Unsubscribe` was free.

## Fix

A frame has at most 16,384 messages; the clients send at most 1,024. Each is decoded only once the one before is paid for, and decoding stops at a dismissal. A turn's ration now counts each frame that it hands on, by its bytes or by 256 for each message. Frames past the ration wait in their session's buffer, which is not read meanwhile.
`Unsubscribe` is charged, and a status or the locks are made once for all that a session asks in a turn.

## Cost

A client that puts over 16,384 messages in one frame must split it.

## Test

`a_frame_is_read_no_further_than_its_limit_of_messages` and `a_flood_of_unsubscriptions_ends_its_session` in `crates/peer/tests/peers/floods.rs`; `a_turn_takes_few_of_the_clients_messages_and_loses_none` in `crates/node/src/net/tests.rs`.

## Tried, and left

A limit on messages alone leaves a turn unbounded, since one read of 128 KiB holds many small frames.
