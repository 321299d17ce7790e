# A maker sees the other makers of its fill

**Open.**

## Found

By independent tests of the HTTP API (`api-maker-sees-other-makers`) and of bad input and guards (`door-makers-see-each-others-accounts`).

## How it shows

A maker of 0.001 BTC finds the accounts, order ids, prices and sizes of every other maker that the same order hit, in its own history, certificate and statement.

## Cause

A fill's certificate is each group's Ready, which names one flat hash of all the fill's trades. To check it a party needs them all, so a `Filled` record holds them all and belongs to each party. An account's chain also counts that record, so it cannot be left out.

## Ways that were weighed

None was built.

- Serving a maker only its own trades, under today's hash, takes away its certificate and breaks its chain of history.
- One fill for each maker would end the atomicity of a sweep and of a fok, and cost a commit's messages for each offer.
- What would work: Ready names the root of a salted tree of trades, and each maker's history gets a new record with its own trades and their proof. A match's `Open` and `Granted` need the same. That is a new record and a new
  form of certificate, in the ledger, the panel, the audit, the checker and both clients, and every released client would have to be upgraded before it could read its own history.

## Test

`a_maker_learns_nothing_of_the_other_makers_in_its_fill` in `crates/peer/tests/peers/privacy.rs`, which is expected to fail.
