# CCXT over the verifying client

## The problem

A CCXT program should run with only its constructor changed, in the sync, async and streaming styles, and still believe only what
verifies.

## Choices

**One set of calls.** CCXT's own classes are generated twice from one source. Ours are written once as coroutines. The sync class
runs them on a loop in a thread of its own, so that connections and the survey of members last from call to call. A resting
order took 28.5 ms through the async class and 28.8 ms through the client, at the median of 200 on a busy machine.

**Floats.** CCXT passes floats, and its helper rounds a price to the nearest tick. That can sign a limit worse than the trader's.
We drop a float's noise past 15 digits, and then round to the trader's side.

**Ended orders come from history.** The ledger forgets an order in seconds, but `fetch_order` must not. The account's history has
the receipt, the trades and the close. The receipt of an immediate order has no limit, so the first version fetched the whole commit
to find its Open. That gave no client id. A page of history can now carry the owner's requests, and the commit is the fallback.

**Unknown parameters are errors.** An ignored `triggerPrice` would place at once an order that was meant to wait.

## What CCXT's own tests found

The package ships the tests that it runs against real exchanges. They found that our books had no time.

Three did not fit. One wants `fetch_markets` to return a dict, though the library's own method returns a list. One wants over five currencies,
and deposits in BTC; we check each currency's structure alone. One wants candles to end by `since` plus `limit` intervals. We built
that, and took it out again, since `since=0` then gives nothing at all.

## Not done

Tickers have no daily figures, which would take a walk through a day of deltas. Each stream has a socket of its own, so a
`watch_balance` over 60 assets uses about half of an address's 128 connections unless `assets` narrows it.
