# A broker's huge frames froze the Rust client

## Found

By an independent test of the clients against lying brokers, with the script `clients-liar-frames-freeze-the-client`.

## How it showed

Frames of 75,000 forged extracts kept a FIX gateway busy for so long that a cancel did not run, and its offer was bought.

## Cause

A turn took up to 256 frames of any size, and when its batch failed it checked every extract by itself. The forger was dialled again 100 ms later.

## Fix

A turn takes 1 MiB of each broker's frames, or one larger frame, and 4,096 extracts of a frame. After a failed batch each message is checked as a whole, and a broker's first forgery ends the checking of its messages. A forger is not dialled while it is avoided, which is 1 s at first and doubles, unless no other broker is sound. What waits for a survey is bounded in bytes too.

## Cost

The true extracts in a message with a forgery are asked for again.

## Test

`a_frame_of_forgeries_costs_few_checks_and_its_sender_is_not_dialled_at_once` in `crates/client/tests/liars.rs`.
