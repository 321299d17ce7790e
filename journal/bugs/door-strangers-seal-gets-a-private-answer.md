# A stranger's seal overheard an answer, or held its id

## Found

By an independent test of bad input and guards (`door-strangers-seal-gets-a-private-answer`, `door-strangers-seal-makes-a-retry-conflict`), and by one of the HTTP API (`api-seal-overhears-answer`).

## How it showed

A seal of junk that listed an action's id got that action's whole answer, with both accounts. It also made the owner's retries at that broker get 409 `conflict` for 30 s.

## Cause

Anyone can list any id on a seal. The member, the gateway, the broker and the API's shared client each noted the seal's sender as waiting for those ids, and only a `Skipped` record was guarded.

## Fix

Each of the four notes the sender under the seal's name, and moves it to the ids of the request that the seal [opens to](door-sealed-retry-loses-its-answer.md). Junk never opens, so it waits for nothing and holds no id. A repeat's `Skipped` can now carry the first answer with it.
A plain request had the same hole: a broker checked one signature in sixteen, so a forged request with a guessed number waited for the true one's answer. On a private network a broker now checks them all.

## Cost

On a private network, one more signature check for each plain request, in a batch at its broker. A gateway still makes only spot checks of its own group's brokers.

## Test

`junk_under_an_actions_id_neither_holds_that_id_nor_is_opened` and `a_stranger_who_knows_an_id_overhears_nothing_at_any_broker` in `crates/peer/tests/peers/relayed_seals.rs`.

## Tried, and left

Guarding at the member alone is not enough. Each later hop also joins waiters by id, and an answer reaches a broker for its owner's stream too.
