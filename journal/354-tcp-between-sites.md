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

## The program sets its own sockets

On the 40 machines the hosts' settings decided whether the peak was held ([400](400-format-5-on-forty-machines.md)). A slow default is a fault, so a peer now chooses its congestion control and widens its links' windows.

**Question.** On hosts left as they come, does that match the four settings? What does each part gain, and is Reno, which is all that an ordinary user may choose on a BBR host, as good as Cubic? One machine never showed the effect, so only the 40 can say.

Each arm ran 12 s at the peak, in this order within a seed, and the last row last. The set was slow: in one room format 4 took 449 / 2,499 on it, and this code 198 / 779.
Waits are a taker's p50 / p99 in ms, with the takers refused in brackets.

| | Seed 9103 | Seed 9104 |
|---|---|---|
| Cubic, and 2 MiB to receive on each link | 727 / 4,678 (1,483) | 781 / 15,434 (4,727) |
| The hosts' defaults: BBR | 880 / 2,017 (184) | 1,046 / 3,916 (4,205) |
| Reno, and 2 MiB | 791 / 1,569 | 535 / 1,214 |
| Cubic alone | 667 / 1,346 | 420 / 1,029 |
| The first row, on hosts with all four settings | 939 / 3,625 (2,560) | 776 / 1,513 |

Cubic alone beat BBR on both seeds, as it had on the one seed of the earlier set, and refused nobody. It is now the program's choice, and Reno where the user may not choose Cubic.

We had expected wide windows to gain as much again. Three of their six runs were overloaded, and none beat Cubic alone. The set's noise is as large as that, so this does not show that they harm.
They were left out, since they showed no gain and need unsafe code. [The patch](trials/wide-windows.patch) raises `SO_RCVLOWAT` for a moment, which grows the buffer without root and without pinning it.

Links that lose packets, where BBR should win, were not tried. The reports of these runs were lost, so the overloaded ones were not traced.
