# Merging Python's calls

Each Python call signed, posted and verified a request of its own, and an edit read its order first.

- Concurrent calls of one kind now share a request. Takers have a lane for each market, and a stop divides the calls before it from those after.
- An edit of an order that the client placed needs no read.
- A call that takes 1.5 times its kind's 90th percentile goes to a second broker, within a budget. A silent host's brokers are tried last, and a stream pings its broker.

Calls a second, from `bench/rates.py` on a debug build, at a load average of 55 to 70 on 32 cores. Each row is one run, and Rust's own figures show how much runs vary.

| Step | Iocs, 64 at once: Rust / Python / CCXT | Quotes, 512 at once |
|---|---|---|
| Merging alone | / 548 / 404 | / 2,645 / 495 |
| Shared reads of receipts' times, cheaper dataclasses, and less of CCXT's `rateLimit` for an order | 1,762 / 1,167 / 976 | 7,603 / 3,121 / 2,144 |
| 64 to a request in place of 256, so that signing and waiting overlap | 2,714 / 1,451 / 1,132 | 9,929 / 4,260 / 2,521 |
| Cheaper CCXT structures | 1,526 / 925 / 829 | 6,187 / 3,625 / 2,547 |

With 512 iocs at once, Python's one core is the limit: it made a quarter to a third of Rust's rate.
When one firm froze, Python's longest quote took 320 to 440 ms, and it heard of its fills at most 560 ms late.
