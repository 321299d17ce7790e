# Our own arithmetic and allocator

Two parts stood out in [the profile](330-what-a-round-a-frame-and-an-action-cost.md), which also gives the method. Each was built and gained 3%. Neither is in the program: that is too little for hand-written cryptography or unsafe code in every peer.

## Tables for keys that sign often

Members' signatures come one to three at a time, which is too few for a batch. Such checks were 12% of a quiet member's time.

`trials/signature-tables.patch` gives a key a table of 32 KiB once it has been seen 48 times. A check is then 128 additions, eight at a time in AVX-512, in safe Rust.
It accepts only if `[s]B - [k]A` encodes to exactly `R`, and leaves all else to the library, so no verdict changes.

| µs for a signature, with warm caches | Library | Tables |
|---|---|---|
| One of a header's three | 18.3 | 4.4 |
| One of 8 or more by regular keys | [12 to 3.3](03-signature-library.md), on another machine | 3.8 |

On real peers it gave 0.969, 0.964 and 0.964 when quiet, and 0.985, 0.995 and 0.962 in a hub. We had expected 0.92. With cold caches those checks fell only from 13% to 8%, and a third of that is one inversion.

`curve25519-dalek`'s own tables were not tried. They take constant time and use no lanes, so the two multiplications should cost no less than the present library's whole check.

## Reusing the block that was freed last

mimalloc took 8%, most of it in the function that takes a block from a free list, which we put down to cache misses. `trials/reuse-blocks.patch` puts a stack for each size in front of it, in each long-lived thread.
It gave 0.959, 0.974 and 0.982 when quiet, and 0.990, 0.958 and 0.968 in a hub. jemalloc has such stacks, and lost by 3%.
