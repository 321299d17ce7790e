# A transfer from before an upgrade paid twice

## Found

Known as KB1 since entry 161. An independent test of the panel showed it on real peers, with the script `panel-kb1-transfer-pays-twice-after-upgrade`. A review of the design found the clock.

## How it showed

A transfer was made under format 2, and retried under its client id after the upgrade. The payee was paid twice.

## Cause

Format 2 forgot a transfer's id after a minute, and its clients searched seven days of history. An upgraded ledger refuses a try that is dated before the upgrade, but only `transfer_once`, the command line and Python's `transfer` dated theirs.
Their search took "pruned" for "not paid". Python took the date from its own clock, so a fast one passed the check.

## Fix

Every named transfer with no date is dated seven days back by its group's time, where it is signed: `Options::completed` for Rust and both forms of `prepare`, and `Sender` in Python. `Client::act` does the search, so `unless_paid_before` is no longer public.
If history cannot tell, the refusal stands. Python's and CCXT's `transfer` take a first try, so that a new payment can still be made.

## Cost

For seven days after an upgrade from format 2, a new named transfer needs `first_tried` over HTTP, in `Client::send` and `batch`, and wherever the payer's last week of history is pruned. The script's control now gives that date.

## Test

`a_transfer_from_before_an_upgrade_is_not_paid_again_even_if_history_is_pruned` in `crates/client/tests/repeats.rs`, `a_named_transfer_is_dated_a_week_back_unless_it_has_a_date` in `crates/api/src/draft.rs`, and Python's `test_a_transfer_from_before_an_upgrade_is_paid_once`.

## Tried, and left

Format 2 held an id for seven days, and an id that is older than that is still not held. Dating from the beginning of time would have every named transfer of an upgraded network search all history, and be refused for good once any is pruned.
A program that builds its own bytes must give the date itself.

## Format 5

That cost is now paid, since the other is a second payment. A ledger that has lost ids takes a transfer with no date for one of any age, and refuses it, whoever built the bytes. Clients no longer date a transfer, and their search goes back to the account's beginning.
Only networks that were upgraded from format 2 are touched, and a true `first_tried` spares the search. The search knows a transfer by the number that format 2's clients gave it. The importer carries the time from which ids are known.

The test is `client_ids::a_transfer_that_may_be_older_than_the_ledgers_ids_is_refused_however_late_it_comes`.
