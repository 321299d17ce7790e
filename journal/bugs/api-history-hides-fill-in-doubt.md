# Trades, statements, pages and snapshots hid a fill that was in doubt

## Found

By an independent test of the command line, the Rust library and the HTTP API, with the script `api-history-hides-fill-in-doubt`.

## How it showed

A buyer held a certificate, and the link was cut before the other group had heard. `balances` named the fill. `trades`, the statement, `verify`, `/fills`, `/history` and a stream's snapshot did not. The statement had 60,000 EUR out and no BTC in, and said "complete".

## Cause

Each starts from a read of the account's head. A provisional reading names the fills that it leaves out, and each dropped that list.

## Fix

The list is carried through `TradePage`, `HistoryPage`, a watched book, a proof about an open order, the HTTP pages of history, fills, trades and candles, and a stream's snapshot, resumption and heartbeat. A statement's closing row names the fills, and `verify` prints them from the certificate.
A statement with no such note is checked by the older rule, so files that are already written verify, and `verify` names their fills too.

## Cost

A watched book learns that a doubt has ended at its next check, up to 2 s later.

## Test

`crates/client/tests/whole.rs`, and `crates/cli/tests/doubting` on real peers.
