# Python's rate of iocs

The aim was 0.8 of Rust's iocs a second. [Entry 1330](1330-python-on-the-core.md#speed) left Python at about half, with its Rust threads not profiled. **It is still at 0.4 to 0.7.**

## Where the time goes

Processor time for one ioc, with 512 at once, in the profile `dev` on a busy machine. Each cell has three runs, taken in turn.

| Thread, µs | Before | After |
|---|---|---|
| The calls, which shape the answer | 110, 102, 113 | 90, 85, 96 |
| Python's loop | 79, 76, 93 | 85, 99, 104 |
| The client, which signs and verifies | 39, 36, 42 | 41, 41, 44 |
| Rust's benchmark, in all | 36, 35, 43 | 38, 52, 32 |

The largest item in the profile was `Evidence::cut`, at 12% of the process. To cut one order's certificate it read every record of the extract, which holds the answers of the whole batch. So a batch cost the square of its size. It now looks the wanted records up. That is the only change between the columns.

Nothing else is above 7%. What follows is Python's interpreter, its garbage collector, copies, allocation, and JSON both ways. Each answer carries a certificate of 2 KB as text, which Rust's benchmark never makes.

## On an idle machine

`clients/python/bench/rates.py`, with the profile `timing` on 32 cores, `b0fe7407` and this change on it in turn. The host was disturbed in the last two runs of the new one, where Rust's rates fell too.

| A second | Rust, before | Python, before | Rust, after | Python, after |
|---|---|---|---|---|
| Iocs, 64 at once | 2,941, 2,833, 2,579 | 1,698, 1,626, 1,505 | 2,776, 2,422, 2,091 | 1,901, 1,642, 1,395 |
| Iocs, 512 at once | 9,940, 8,260, 7,568 | 5,462, 4,370, 4,596 | 9,800, 8,769, 7,377 | 5,443, 3,304, 4,216 |
| Quotes, 512 at once | 8,365, 7,296, 7,728 | 6,223, 5,126, 5,231 | 8,169, 6,773, 6,071 | 6,167, 5,680, 3,273 |

**The change shows no gain in the rate.** In the one quiet pair, an ioc's processor time fell from 201 to 179 µs. It stays because it takes a square out of every client that saves certificates.

## What stands in the way

The benchmark's callers each wait for an answer before they send again, so they move as one wave. A wave waits for the network and then for the client's work on all of it. In the quiet run, 512 iocs took Rust 52 ms and Python 92. The difference is 78 µs an order, about the time of one of the two busy threads. To reach 0.8 it must fall to 25 µs.

That needs answers that cross into Python as objects, with the certificate made only when it is read. It would give up the one JSON interface that Python shares with JavaScript, and was not tried.
