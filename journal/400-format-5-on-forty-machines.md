# Format 5 on forty machines

**Questions.** One machine holds a third of the peak, and its peers share their cores. So it cannot say:

1. What are format 5's waits over format 4's and format 1's, at the whole peak on 240 peers and 40 two-core machines? In one room, and between three sites with real delays?
2. Where does the wait go there, and which machines are full? That decides what to work on next.
3. What happens at twice the peak, and does the tail still grow after 113 s with 2 million offers?

The targets are stated for 40 such machines, so no smaller cluster answers them.

Four sets of 40 were used, each for a few minutes, and their speeds differed. Compare only within a set. Waits are a taker's p50 / p99 in ms. A number in brackets counts the takers that were refused for overload.

## First set: `92e3f88`, 20 s

| | Format 5 | Format 4 | Format 1 |
|---|---|---|---|
| One room | 212 / 1,468 (55), 201 / 643; under a profiler 855 / 4,850 (16,345) | 779 / 4,514 (16,096), 586 / 2,593 (18,626) | 317 / 1,692 (349) |
| Three sites | 1,794 / 10,224 (40,941) | 1,030 / 5,145 (27,046) | |

The runs between sites lacked `--sites 3` by mistake, so groups were not spread evenly.

We had guessed that the quiet peers' cost sets the wait. But a quiet host was 58% idle, and the hub's 14%. The hub's four dearest functions were scans that grow with the backlog ([347](347-no-scan-of-a-line.md)).
Between sites, appeals then drew eight times the frames for streams (351).

## Second set: `e4bbd95`, 15 s

| | Format 5 | Format 4 |
|---|---|---|
| One room, one seed twice | 126 / 267, 167 / 725 (1) | 223 / 1,174, 208 / 538 |
| Between those two: huge pages; `SCHED_BATCH`; `tempo.gain=4` | 118 / 344; 156 / 382; 178 / 556 | |
| Three sites | 762 / 1,608 (183), 833 / 1,853 (58) | 792 / 1,505 |
| One room, 160 s, 2 million offers, blocks of 512 KiB | 265 / 1,019 (16) | |

The three settings are all within the drift, so none became a default. In the long run a second's p99 was near 400, with bumps to 1,000 or 1,650 that lasted 4 to 8 s and came more often later. No step lasted.
The window also refused 1% of its quotes, and 3% between sites, so it was loosened (372).

On one machine the same code had halved the wait between sites. Here it gained nothing: the hub's rounds took 85 ms, and its blocks were full.

## Third set: `e4bbd95`, three sites, 12 s

These processors had no AVX-512, and were overloaded in every run. That led to a second library for batches of signatures.

| Blocks | 128 KiB | 512 KiB, another seed | 1 MiB |
|---|---|---|---|
| | 1,960 / 15,401 (18,721) | 1,206 / 3,658 (3,525) | 1,450 / 7,201 (11,899) |

## Fourth set: `5b0bb75`, 15 s

The question was whether TCP slows the hub ([354](354-tcp-between-sites.md)). [Performance](../docs/performance.md) has the other runs.

| Three sites | Seed 8401 | 8402 | 8403 |
|---|---|---|---|
| BBR, the hosts' default | 677 / 1,808 (40) | 812 / 5,571 (4,806) | |
| Cubic | | 646 / 1,147 | |
| Cubic, large buffers, no slow start after idling | 498 / 1,513 | 486 / 899 | 413 / 818 |

It does. With all three settings the hub's mean queue fell from 160 ms to 54, and it signed with its vote in nine commits of ten, not half. Format 4 gained less.

**Next.** A peer could choose its sockets' congestion control itself. That was not tried. The buffers need the host's settings, unless members use several connections.
The first seconds of a run are still its worst, and the hub's loop is still the limit.

## On one machine, the same day

48 peers at three sites, with frames delayed above the socket. One run in each cell, unless more are shown.

| Actions a second | Format 4 | `92e3f88` | With signing at the vote (350) | And the border (345) |
|---|---|---|---|---|
| 12,000 | 714 / 1,159 | 456 / 828, 451 / 828, 442 / 1,057 | 351 / 531, 346 / 535, 342 / 526 | 344 / 471 |
| 40,000 | 950 / 1,772, 928 / 1,708, 905 / 1,628 | 635 / 1,700, 759 / 2,306, 687 / 2,527 | 485 / 1,106, 498 / 2,294, 461 / 1,223 | 402 / 561, 404 / 581 |
