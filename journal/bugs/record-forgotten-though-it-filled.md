# An order that filled was told that it moved nothing

## Found

By an independent check of a record of clients under faults, first under a random load and then with the script `record-forgotten-though-it-filled`.

## How it showed

A request was posted again after the ledger had forgotten it, and again after a `timeout`. Its ioc, which had bought 1 BTC, was answered `forgotten` with `might_run` false. The manual calls that safe to sign anew.

## Cause

One walk back through an owner's history serves all its forgotten actions, and the walk's list held bare ids. An id stayed there after the walk had found its answer. A repeat put that id in the searching
state again, and when the old walk ended it took the new wait for one that it had not found. The same could happen after a caller gave up, or across two readers' walks.

## Fix

Each wait has a number, and a walk's list holds the id with that number. A walk says `Forgotten` only of a wait that it has had from its start. A wait whose reader changes, as when a later post brings a pass, moves to a new walk.
Python walks once for each submission, and did not have the fault.

## Cost

None.

## Test

`a_walk_that_has_passed_an_answer_does_not_call_its_repeat_forgotten` in `crates/client/tests/repeats.rs`.

## Tried, and left

Removing an id from the lists wherever its wait ends would also work, but needs a call at each such place, and for each reader. The number cannot be forgotten.
