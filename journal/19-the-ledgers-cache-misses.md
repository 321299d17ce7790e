# The ledger's cache misses, and hashing in lanes

## The problem

At 160,000 offers+cancels/s a hot member's ledger thread used half a core. A tenth of that was BLAKE3, one block at a
time, and most of the rest was spread over hash tables, trees and pages: code that does little but wait for memory. None
of the changes here alters a record or a snapshot.

## Hashing (`cb306e1`)

[Entry 07](07-where-the-cpu-goes.md) hashed the tree's inner nodes 16 at a time through an unstable part of the `blake3`
crate, which takes only whole blocks. Records and action ids are short, so they stayed slow. We wrote the compression
function once over `fearless_simd`, which picks the instruction set at run time with no unsafe code here. Each lane works
through its own input, and takes the next when it ends, so inputs of mixed lengths pack well.

A tree over 2,048 records of 60 to 180 bytes takes 70 µs, against 335 (best of 300, one core with AVX-512). The crate's
version is no longer pinned. The price is a hash function of our own, so a test compares every length up to two chunks
with the crate's. Processors without AVX-512 run the same source, but were not timed.

## Misses

| Change | Why |
|---|---|
| Read ahead 48 actions at a time | An action misses on its account's index, the account, the offer's index and the offer, one after another. Four passes over a window let the processor overlap them. |
| An index of our own, probed in a line | `hashbrown` reads two cache lines and does not say which, so it cannot be read ahead. |
| A list for each account's first 32 offers | The tree of all offers by owner missed at three or four levels, twice for each offer. It is sorted only when read. |
| A list for each price (`96ba1b5`) | Nearly every offer is free from its receipt to its cancel. Only one that comes back from a failed fill needs a tree. |

`cargo run --release -p harbourline-market --example load -- seed=1,assets=60,traders=1200000,rate=300000,fills=18000,resting=2000000,seconds=10`,
one run each, before and after the first three:

| | Before | After |
|---|---|---|
| An action, with its share of fills | 3.47 µs | 2.79 µs |
| A commit, p99 | 26.6 ms | 19.4 ms |
| Restoring a 103 MB snapshot | 1.37 s | 0.86 s |

We had expected to halve the first row. That example keeps a snapshot frozen throughout, so a quarter of its time is fresh
pages, and fills, whose accounts are named inside other groups' records, are not read ahead. On the small machines the
thread went from about 50% of a core for 64,000 actions a second to 46% for 120,000, with the same fills; larger commits
explain part of that.

## Not built

- **Smaller records.** One is 248 bytes in memory because of two rare kinds. Boxing those would touch every crate, for an
  estimated 2%.
- **The spare as second checker.** Signatures are a fifth of a hot member's time, and the resting member could take half
  of that. But every commit would then wait for a fourth machine, and stalls are what set the tail.
