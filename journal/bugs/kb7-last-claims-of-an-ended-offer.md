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

`a_last_claim_that_one_broker_leaves_out_is_in_the_proof` in `crates/client/tests/liars.rs`, and `verify_finds_offline_that_a_proof_leaves_out_a_last_claim` in `crates/cli/tests/trading.rs`.

## The rest

Whoever made a file could still hide those claims from a verifier that was offline. Two histories that differed only in one such claim gave the same proof, so no verifier could tell them apart.
Since format 5 an offer's end counts its claims ([entry 239](../239-counts-that-nobody-can-thin.md)), and the members are asked only about an offer that ended before. The test is
`a_proof_cannot_leave_out_a_claim_that_traded_nothing` in `crates/verify/tests/belonging/omissions.rs`.

A signed limit names its account, so a public proof cannot have one.
