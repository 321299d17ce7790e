# A proof of claims could leave out refused claims unnoticed

## Found

Known as the proofs' part of KB7, from a reading of the code (entries 83, 86 and 165).

## How it showed

For an offer that had ended, claims that were refused after its last trade could be missing, and the proof said nothing of that. One lying member or broker was enough, since `prove` stopped at the first complete answer. A public proof's limit is only its group's word.

## Cause

Each claim names the one before, and a read of an open offer names the last. No record of an offer's end does.

## Fix

`prove` and `claims` ask every member for claims after the last one found, so one honest member is enough to have them all. `verify` asks them too, unless it is offline, and fails if one shows a claim that the file leaves out. What a file cannot prove is printed under `not shown`: later claims, and in a public proof the owner's signature.

## Cost

Four more fetches for the claims on an ended offer. `verify` waits up to 3 s longer for such a file while a member is down.

## Test

`a_last_claim_that_one_broker_leaves_out_is_in_the_proof` in `crates/client/tests/liars.rs`, and `verify_asks_the_network_for_a_last_claim_that_a_proof_leaves_out` in `crates/cli/tests/trading.rs`.

## Tried, and left

Whoever makes a file can still hide those claims from a verifier that is offline, or once they are pruned. None of them traded, so no jump that settled can be hidden. No offline verifier can close this with the records that released clients read:

- Take two histories that differ only in one refused claim between an offer's last trade and its end. Its receipt, earlier claims, trades and end say the same in both, since none of them counts or names a later claim.
- Only the hidden leaves of the commits in between differ. So the whole proof from one history and the thinned proof from the other look alike, and a verifier must pass both or neither.
- Showing those leaves means showing every commit of the offer's life whole, with all accounts' records.
- A closing `Claimed` record needs no new field. But it must follow every offer's end, or its absence proves nothing, and released clients would list it as a claim that somebody made.

A later format could name the last claim in `Closed`. That would do nothing for history that is stored already.
`a_proof_cannot_leave_out_a_claim_that_was_refused_after_the_last_trade` in `crates/verify/tests/belonging/known.rs` shows it, and is expected to fail.

A signed limit names its account, so a public proof cannot have one.
