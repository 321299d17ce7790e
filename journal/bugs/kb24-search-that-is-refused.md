# A refused search went on for ever, and a revoked key never learnt its answer

## Found

Known as KB24, from a reading of the code (entry 195).

## How it showed

A search of the owner's history that was refused as private, or met pruned history, was sent again for as long as the client lived. A trading key that had been revoked got `private` for an order that the ledger had forgotten.

## Cause

Giving up on an action removed its request, but not the search or the fetches that served it. And the only way to a forgotten answer was the account's history, which takes a grant.

## Fix

Giving up on an action ends its fetches, and any walk that nobody else waits for. When a walk is refused, the client asks once for the records that name each order, and shows the signed request, which opens them with no grant.
So a forgotten order that is posted again over HTTP also needs no pass.

## Cost

One fetch for each such order.

## Test

`a_search_that_is_not_served_says_nothing_and_ends_with_its_last_caller` in `crates/client/tests/repeats.rs`, and `a_revoked_key_learns_the_answer_to_its_forgotten_order` in `crates/peer/tests/peers/privacy.rs`.

## Tried, and left

Those records can show an answer, but never that there is none. An action that did not run still ends as `private` for a reader with no grant, which claims nothing. Cancels and transfers [are found too](door-reposted-transfer-is-private.md).
