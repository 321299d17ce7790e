# Python on the calls' core

Python had its own failover, sealing, retries, history walks and streams, beside bindings that mirrored every Rust type. Each rule was mended twice, and some only once. It now sends the same JSON messages to `crates/calls` as JavaScript does.

| Lines | Added | Deleted |
|---|---|---|
| Python's package, less generated types | 1,880 | 11,000 |
| `crates/python` | 280 | 1,400 |
| `calls`, `client` and `verify` | 3,550 | 890 |

What only Python had moved into `calls`, so JavaScript has it too: trades by time, built candles, look-ups by client id, and edits that can be repeated. A new call is a function and a row in `calls/src/table.rs`. `calls.d.ts` and `calls.pyi` are generated from that.

The client and the calls each have a thread, and never take Python's lock. Python keeps the WebSockets, since CCXT's programs set proxies, headers and TLS contexts there.

## What the lying brokers found in the core

The tests' liar now proxies sessions. It showed that a client with only URLs, and so the page, was easier to fool than Python had been:

- Two liars outvoted a slow honest broker, and three had history called pruned. [The others are now heard out](1332-hearing-out-the-other-urls.md), and "pruned" becomes "away" unless more URLs say so than there are groups, or all.
- "Ask each member in turn" asked one broker four times, so that one could make an owner's proof public. Each seat now stands for another URL.

A broker of format 6 has no `/v1/session`, but clients upgrade first. So on a 404 Python asks which peer that is, and dials the member's own address. That is not done behind a proxy.

## What a tester found

- **Closing called a started order unsent, though it traded.** `start_order` was carried as a watch, and closing ended each watch with "nothing ran". The core said nothing when a stream was stopped. Now it gives a stream the same last word as a call, with the id of what was signed, and Python waits for that. JavaScript had the fault between two steps, where no question was open.
- **A started order outlived a later cancel-all.** Python's stream was a lazy generator, so the core heard of the stop first. It is now sent inside `start_order`. JavaScript always did that.
- **`resolve` called a sweep a buy of nothing.** Python put "buy" and 0 for the core's nulls, and now gives `Swept`. An order whose request is pruned has the same nulls. Python gave it a price of 0, and now gives a `BareOrder` with its trades, which has no terms to be wrong.

## Speed

One run of `bench/rates.py`, with the profile `dev` on a machine at a load of about 100:

| A second | Rust | Python | Share | Share before, on an idle machine |
|---|---|---|---|---|
| Iocs, 64 at once | 1,390 | 855 | 0.62 | 0.58 |
| Iocs, 512 at once | 4,747 | 2,201 | 0.46 | 0.31 |
| Quotes, 512 at once | 5,142 | 4,647 | 0.90 | 0.44 |

The aim was 0.8 for iocs. An order that takes still costs Python one more fetch, for the time of its receipt, which Rust's benchmark does not ask for. If the answer had that time, the fetch could go.

That fetch is the smaller part. Three turns of 1.5 s each, with the profile `dev` at a load of about 20, with and without `datesOrders`:

| Iocs a second | Rust | Python | Python with no fetch |
|---|---|---|---|
| 64 at once | 3,335, 2,215, 2,363 | 2,597, 1,824, 1,806 | 3,065, 2,077, 1,782 |
| 512 at once | 8,091, 7,884, 7,445 | 4,020, 3,567, 3,417 | 4,119, 3,679, 4,145 |

At 512 the share is 0.45 to 0.50 with it, and 0.47 to 0.56 without. Python's loop is busy for only a third of the time. The two Rust threads and the single WebSocket have not been profiled. Nothing was changed.

## Tests

[The deleted ones](1331-pythons-deleted-tests.md) are listed with their cover. These expect something else than before:

- **The core knows more.** A repeated edit gets its answer under pruning, and one with another price is a `DuplicateId`. Paged trades are given though the other group has pruned. A confirmed certificate verifies offline. After another program's stop, the first order may run.
- **Other errors.** `prove("cancel")` of an order that was never cancelled is `CannotTell`. A revocation that may have missed a new asset is `OutcomeUnknown`. With two deniers and one broker down, history is `Unavailable`. An order that waits for room ends unsent within its time, so both its tries may be `Unavailable`.
- **Weaker.** `load_markets` raises only if no group answers. A take is refused early only from the third stale offer on. A batch keeps its order only within one request. A broker that drips history quickly is not left, and the fetches for a batch of retries are not counted. With no lease, a cancel needs its own group to answer the survey. Look-ups of a new asset are all held, so the three tests of their order against a stop prove less, and asking for an unsigned order is not tested.
- JavaScript's listed trades now have a cursor, a filled order keeps its time in force, and purchases are listed from the base's history once the quote has pruned.
- A trade's `place` is left out of comparisons, since a fill has one in each group.

**A watch gave a trade from before its call.** `test_watches_miss_nothing_between_calls` failed in one whole run of two. A stream that was dated back by 1 ms or more had no heights, so it started by an estimate of the group's time, which errs early by a read's delay. Python now notes the client's heights when the program calls, and sends them with the stream. It asks the client's thread directly and waits, since a message through the calls' thread could be overtaken by a later commit, and the watch would then miss a trade. A client that has seen nothing yet still errs early.

**A race in a test.** `test_an_order_that_is_turned_away_is_barred_unless_it_has_come_to_rest` sold to a bid that had only its receipt, and read the bid straight after the taker's answer. Both may be too soon, so it now waits for each.

**That watch's test raced again.** In one whole run the public watch still gave the trade from before its call. A book publishes its trades up to 100 ms after they settle, so the balance had shown a trade that was not yet published. We inferred that from the rule, and did not trace it. The test now waits until the trade is published, and asserts the same.
