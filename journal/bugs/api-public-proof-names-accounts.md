# A public proof with a claimant named accounts

## Found

By an independent test of the command line, the Rust library and the HTTP API, with the script `api-public-proof-names-accounts`.

## How it showed

`prove claims --public --claimant` wrote a file with the claimant's account, and that of a third seller whom its order had hit. The output showed neither.

## Cause

Only the record that opens a fill ties an order to a claim that lost. That record and the grant were put in the file, and both name accounts.

## Fix

With `--public`, only public records of the claimant are looked at. The tape ties an order to the fills in which it traded, so a claim that won is still shown, now also to a stranger. One that lost is an error, which says how its owner can prove it.
A proof that holds the claimant's own records says so, in text and as `names_claimant`. Python checks the new form too.

## Cost

A claim that lost, or one by an order that rested, has no proof that names nobody. An order that rests may share its fill with others in a match, and the tape does not say whose the place was.

## Test

`a_nameless_proof_takes_only_public_records_and_so_shows_only_a_claim_that_traded` in `crates/verify/tests/belonging/disputes.rs`.
