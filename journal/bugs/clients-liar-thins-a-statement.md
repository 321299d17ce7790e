# A broker could leave signed requests out of history

## Found

By an independent test of the clients against lying brokers, with the scripts `clients-liar-thins-a-statement` and `clients-liar-makes-a-repeat-look-different`.

## How it showed

A statement lost its signing keys, client ids and the limits of its iocs, and still verified. A repeated command could not find its first try.

## Cause

An account's change counts its records, but not its requests. A search for an order's records cannot be proved complete either. The client took one broker's answer to both, and where it named another broker it did not wait for that one to connect.

## Fix

A search that names a broker waits for it, for up to a second. A request that is not found is asked for at each member of the order's group. A statement asks two members, of which one is honest, for each commit in which an action lacks its request.
That includes a cancel's. `statement` and `verify` count under `not shown` the actions that a file has without their requests, so a thinned file does not pass as complete.

## Cost

A commit with an action that had to wait, such as a replacement, is fetched three times for a statement. A client that may not roam has only its own brokers to ask.

## Test

`a_request_that_a_broker_leaves_out_is_had_from_the_members` in `crates/client/tests/liars.rs`.

## The rest

Whoever made a statement could still leave requests out, since a thinned commit looked just like an honest one whose action had waited. Since format 5 an account's change names its requests
([entry 239](../239-counts-that-nobody-can-thin.md)). A client rejects a page that lacks one, and `verify` such a file. The members are asked only about older history.
The tests are `a_statement_cannot_leave_out_a_signed_request` in `crates/verify/tests/belonging/omissions.rs`, and `market`'s `requests.rs`.
