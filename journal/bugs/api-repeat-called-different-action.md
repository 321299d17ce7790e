# A repeated command was called a different action, or told that its offer was gone

## Found

By an independent test of the command line, the Rust library and the HTTP API, with the scripts `api-repeat-called-different-action` and `api-repeated-take-fails`.

## How it showed

Once history was pruned, a repeat with `--expires-in` or `--replaces` ended as `client_id_used`, after which the manual says to sign under another id. A repeated `edit` said that the order was not open.
With private accounts and no pruning, a repeated `take` that had bought the whole offer said that the offer was gone.

## Cause

The ledger compares signed actions. These commands take part of theirs from the clock, or from an order that the first try has ended. They rebuilt that part from history, and if history gave nothing they signed something else,
or stopped before the ledger was asked about the id. A taker may not read the maker's request at all.

## Fix

Such a command now says how it would be signed given the first try's action (`crates/cli/src/trader/repeat.rs`). If the ledger reports a mismatch, the command compares itself with the first try's own request. If that is pruned and the order is open, it takes the terms
from the open order and lets the ledger compare again. If neither can be had, it ends as `pruned` or `unresolved`, with `might_run` true.

A command with nothing left to sign asks about its id with an order that has already expired. That is refused if the id is free, and leaves it free. A take asks each group that could have paid, since a gone offer's id does not tell its market.

Python's `edit_order` had the same guess. It now takes the terms from the open replacement, and raises `MayHaveRun` where it cannot tell. The command line's `conflict` now has `might_run` true: its ids are random, so an answer that does not fit is no proof of a reused id.

## Cost

A `take --client-id` of a gone offer costs one refused order in each asset that is traded against the offered one.

## Test

`pruning_ends_a_resumption_at_once_and_breaks_no_call_about_an_open_order` in `crates/cli/tests/http_streams.rs`, `crates/cli/tests/repeating`, and `test_a_repeated_edit_is_known_as_such_once_the_old_order_is_pruned` in Python.

## Tried, and left

Exiting 0 with `duplicate` when nothing can tell would call a truly different action done. Asking about the id with a cancel would hold the id for a minute, since finding nothing to cancel is an answer and no refusal.
