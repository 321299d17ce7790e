# One lying member made kept history look pruned

## Found

By an independent test of the command line, the Rust library and the HTTP API, with the script `api-one-liar-hides-trades`.

## How it showed

A member answered a fetch of an account's history with another genuine record of that commit. Through honest brokers, `trades --after` gave none of three trades, and its `next` skipped them for good. The statement was empty, and `/fills` gave 404.

## Cause

A broker took any valid extract at the right height as the answer, and asked no other member. The client took an answer that did not fit as a denial. Three brokers that had all heard the same member then counted as three denials.

## Fix

A broker checks that the answer begins with what was asked for, by the client's own function `reply_to`, and otherwise asks the next member. The client never takes a misfit for a denial, and turns to another broker.

A page of the records that name an order cannot be proved complete. Where one record is wanted from it, such as the signed request for `/v1/actions/ID/request` or a certificate, each member is now asked in turn before it is said to be missing.
A page of `/v1/offers/ID/claims` follows each claim's link to the one before, and fetches by its place any that a member has left out.

## Cost

A broker decodes the first commit of each answer that it passes on. `peer` now depends on `verify`. A stranger who asks for a private order's request causes five fetches, not one.

## Test

`a_broker_turns_from_a_member_that_sends_another_part_of_the_commit` in `crates/peer/tests/peers/omissions.rs`, and `history_that_does_not_fit_the_question_is_not_taken_for_pruned` in `crates/client/tests/whole.rs`.

## The rest

A page of claims that starts at a cursor [was fixed later](liar-cuts-a-page-of-claims.md).
