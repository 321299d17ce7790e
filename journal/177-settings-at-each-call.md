# CCXT's settings at each call

## Problem

The class built its client in the constructor. CCXT's own examples set `secret` afterwards, and ours then traded with a key that it had made up: the balance read 0, and a cancel-all
succeeded with every order live. Reading CCXT's base class found about forty more attributes that it acts on, such as proxies and certificates, all of which we ignored.

## Options

| Option | Verdict |
|---|---|
| Catch assignments | It misses `options["account"] = ...` and `headers.update(...)`. |
| A new client at any change | A new session for a new timeout, and a gap in `watch_orders`. |
| Read them all at each call (chosen) | Only a new secret, account, genesis file, process or event loop makes a new client. The rest change in place. |

Each call is bound to one client from its start, so a market order cannot read under one key and sign under another. The old client closes when its last call ends.
An unknown option is refused, since a misspelt `account` would trade the wrong one.

## Forks

A forked worker had the sync class's loop but not its thread, so it waited for ever. It now starts afresh, and keeps its parent's objects alive and untouched: their sockets and
their epoll set are shared with the parent. The plain client refuses a second process, whose stamps would share a session with the first's.

## Floats

[We had](93-ccxt-over-the-verifying-client.md) cut every float to 15 digits, which paid 4 atoms too many on 12345678.12345676. A float is now its shortest decimal, and moves to
the nearest step only if that is within the noise of its 15th digit. So `0.7 + 0.1` is still 0.8.

## A market order's retry

Its limit follows the book, so a retry is another action, or none if the book is empty. The class now compares the rest of the terms with the first try's. With an empty book it sends an order that has already expired:
the group looks at the client id first, and a refusal does not use the id up. An ioc at an absurd price would have used it up.
