# The slowest call

## The problem

`clients/python/bench/calls.py` times 16 calls in four ways at three sizes. Actions, balances and books were flat in
size, and Python was within about 2 times of Rust for most of them. One row stood out: the whole history of an account
with 10,000 orders and 1,000 fills took 106 ms in Rust, 957 ms over HTTP and 1,614 ms in Python.

## Why

The calls did different work. Rust fetches the account's chain, and a fill's certificate only on request. The API
attaches everything that a record references, so it fetched two more commits' records for each fill, one from another
group, and Python verified them all. It also rendered each record as JSON that Python never reads.

## Options

Each is the median of 7 alternating runs with a new client, at a load average of 52 on 32 cores.

| Python's history | Wall | Client's CPU |
|---|---|---|
| As it was | 2,103 ms | 1,121 ms |
| `certificates=false` (f1171cf) | 1,041 ms | 672 ms |
| That, and `records=false` (chosen) | 791 ms | 506 ms |

Leaving certificates out loses no trust. The group that holds the asset signs the `Filled` record and the balance
after it, and a certificate in a history was already optional, because its other group may be cut off. The API's
default still includes them, so that an answer is complete unless the caller says otherwise.

## What is left

Python is still about 6 times slower than Rust here, and 3 times for 10,000 open orders. In a profile the decoder,
which is plain Python, is the largest part, with no one hot spot. A compiled decoder would mean a wheel for each
platform, and was not built.

The table in `docs/calls.md` was measured at `fc1e320`.
