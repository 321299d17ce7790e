# An old reading made a proof end while the order was still open

## Found

By an independent test of the clients against lying brokers, with the scripts `clients-liar-empties-claims-and-proofs` and `clients-python-liar-empties-claims`.

## How it showed

For an offer that had been bought, `claims` listed nothing and `prove` showed an open order with no trade, in Rust and in Python.

## Cause

A proof about an open order ends at a certified read that finds it open, and any such read would do. A broker kept one from when the offer was new, and served it with the first commit, or served a whole old proof.

## Fix

The Rust client takes no extract with a reading from a search, so only its own fresh read can end a proof. Python reads the order's fate first, and refuses a proof that ends open at a lower height.

## Cost

One more read for each proof in Python.

## Test

`an_old_reading_does_not_end_a_proof` in `crates/client/tests/liars.rs`, and `test_a_proof_from_when_the_order_was_open_is_not_taken_for_the_present` in Python.
