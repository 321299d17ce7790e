# 354. TCP between sites

## The problem

On one machine, journals 350 to 352 halved a taker's wait between sites. On 40 machines at the peak they gained
nothing: median and p99 were 762/1,608 and 833/1,853 ms at `e4bbd95c`, against 792/1,505 for `e491091`.

The busiest hub's rounds took about 85 ms, where the distance needs 40 and the second hub took 48. Its blocks
were nearly full, at 230 to 256 KB. Its longest turn was 48 to 74 ms, and in one run it hardly guessed at all.

`--site-delay-ms` delays frames above the socket, so no run on one machine had shown TCP a long round trip.

## A model

`trials/far-tcp` delays packets by 40 ms in a relay, since this kernel has no netem. The MTU is 60,000 and
nothing is lost. Two processes trade blocks in rounds, and their load jumps from almost nothing to 3 MB/s.
Three runs of each, in ms:

| Congestion control | Buffers | Median round | Longest | Longest queue |
|---|---|---|---|---|
| BBR (our image's default) | default | 47 to 51 | 263 to 293 | 269 to 326 |
| BBR | large | 60 | 62 to 93 | 0 to 10 |
| Reno | default | 41 | 244 to 326 | 312 to 451 |
| Reno | large | 41 | 43 to 49 | 0 |

"Large" is `4096 4194304 16777216` for `tcp_rmem` and `tcp_wmem`, with `tcp_slow_start_after_idle=0`. These
three were not varied apart. In an earlier run Cubic matched Reno.

So pacing adds 7 to 20 ms to a round, and a jump in load costs about 300 ms while the windows grow.
Neither reaches 85 ms.

## Real peers

Eight peers, all 80 ms apart through the relay, side by side on a busy machine. A taker's median in ms:

| Actions a second | BBR, default buffers | Cubic, large buffers |
|---|---|---|
| 8,000 | 471, 480, 463 | 468, 477, 463 |
| 22,000 | 8,454, 7,471, 7,217 | 7,676, 7,094, 5,947 |

The first load shows no difference. At the second the machine was overloaded, with no relay too (about 6,500).

## The decision

The hub's slow rounds were not reproduced, and their cause is not known. The program still leaves TCP to the
host: no gain was shown on real peers, and links that lose packets, where BBR should win, were not tried.

The next test is the 40 machines with Cubic and large buffers, for both versions, and `ss -ti` on a hub's host.
