# Packing the log

## The problem

`b46d470` took twice the disk of `bc3b83e`. Entry 105 had said that a page for each sync "costs space", which suggests that
padding is most of it. It is not. A script that reads the batches out of each log split it up, after one replay of
`trace --seed 1 --assets 8 --seconds 15 --rate 5000 --fills 1100 --traders 20000 --resting 5000`. Sizes are MiB, for all 32 peers.

| | Batches | Padding | Written ahead | Log | All the disk |
|---|---|---|---|---|---|
| `bc3b83e` | 176 | 0 | 116 | 291 | 363 |
| `b46d470` | 209 | 143 | 277 | 629 | 707 |
| This change, in a development build | 146 | 4 | 30 | 180 | 240 |

Files doubled until a quarter of one lasted 2 s, and the next was made at that quarter. So some ten seconds of log were always written ahead, padding included.

The last row is not like for like, since a slower build makes fewer and larger batches. `b46d470`'s own 67,266 batch sizes, shuffled and put through the new rule, take 214.
With the same share written ahead that is about 260, against `bc3b83e`'s 291.

## Options for the padding

| Option | Verdict |
|---|---|
| Repeat the unfinished page, as `bc3b83e` did | A power cut tears confirmed votes. |
| Write that page to two places in turn | A batch that crosses a page needs two writes, or a copy of all that it shares a page with. |
| Pack full files on another thread | Batches move while members read them, and a busy member copies its whole log for next to nothing. |
| Compress | Signatures do not, and it costs the hottest member's time. Not tried. |
| A tail file (chosen) | A sync is still one write to one prepared file. |

A batch that would leave much of a page empty goes to a 64 KiB tail file, and waits in memory. When those that wait happen to end near a page's end, that sync writes them
all to the log, and the tail starts again. A cut in that write tears only copies. Recovery already found batches anywhere by their tag, so it only had to drop repeats.
Waiting for a lucky length, and not for a fixed one, keeps the large writes small. On `b46d470`'s batch sizes:

| Most padding | Space | Bytes that syncs write | A sync's write, p50 / p90 / p99, KiB |
|---|---|---|---|
| A page each | 353 | 353 | 4 / 8 / 12 |
| A quarter | 229 | 425 | 4 / 8 / 16 |
| An eighth | 219 | 447 | 4 / 12 / 20 |
| A sixteenth (chosen) | 214 | 465 | 4 / 12 / 28 |

Zeros written ahead fall from 629 to about 260, so the disk gets fewer bytes in all. **Syncs were counted, not timed.** By entry 105's timings a kilobyte adds 2 µs,
which would be 30 µs on a p99 of 700 or more. If that shows, `PADDING` in `log/tail.rs` trades it for space.

## Sizing the files

A file is now made for a second of log at the present rate, when half the last is used. Two more rules came from a quiet group:

- Its 32 KiB files would have numbered 1,500 before the first pruning. A file is at least a 32nd of the log.
- With checkpoints 96 KiB apart its log still reached 864 KiB, because only whole files are pruned and they were 256 KiB. A file is at most about a segment.
