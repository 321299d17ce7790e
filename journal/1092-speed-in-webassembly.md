# The client's speed in WebAssembly

The aims were a taker's wait within 10 ms of Rust's, and a page that is usable within 2 s on a 10 Mbit link. Both are met, and [the figures](../docs/calls.md#javascript) are in the manual.

The first build did about 400 iocs a second, and fewer with more at once. These are Node's CPU milliseconds for one ioc, on three busy cores that also ran the peers. Each is one run of 3 s under the profiler, so the first row is mostly the compiler warming up.

| Orders at once | Before | After |
|---|---|---|
| 1 | 18.6 | 14.3 |
| 64 | 2.17 | 0.64 |
| 512 | 5.43 | 0.44 |

Three changes went in together, so only their shares of the profile tell them apart.

| Cause | Share before | Change |
|---|---|---|
| Each answer's certificate was cut from an extract whose whole tree was hashed anew. That is quadratic in a batch, in every client. | With the next row, 74% at 64 and 90% at 512 | `Proven` keeps the tree from its first cut. |
| Our hash in 16 lanes is only imitated without SIMD, and pays for empty lanes too. | | WebAssembly hashes one by one. |
| The fast signature library's portable code multiplies 64 by 64 bits, which WebAssembly does in software. | 48% at 1 | WebAssembly verifies by `ed25519-zebra`. The module also shrank from 4.08 to 3.77 MB. |

I had copied the trial's profile, which built the fast library for speed, and took its 2 ms for a file to mean that signatures were cheap enough.

**What is left.** With 512 at once, JavaScript does 0.34 to 0.56 of Rust's rate, on one thread. In Node a fifth of the time is the store's file for each order; the rest is flat. Unlike the Rust figure, each answer also has its certificate written out as text. SIMD for the hash, and one file for a request, were not tried.

The module is 1.04 MB with Brotli and 1.46 MB with gzip, which is 0.83 or 1.16 s of the page's load. No part of its code is over a tenth. `wasm-opt` was not tried, since it would be one more tool to install.

## Beside a venue's screen

The layout follows what large venues' spot screens have, from memory, since none could be reached: figures for the day, chart, book, trades and order form in one row, the account's tables below, and on a phone the book beside the form. Screenshots showed notices covering the tabs, no word of a resting order's fill, no mark on one's own levels, and an edit that read as a cancel. Those are mended. It still lacks grouping of the book by price, a depth chart, indicators, stop orders, a light theme, and scrolling back past 500 candles. Only Chromium has been tried.
