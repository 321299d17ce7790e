# Long links

## The problem

Over three sites 80 ms apart a taker waited 592 ms at the median and 761 at p99, where the message delays add up to 440.
The goal is 600. Two rules that were made for busy machines in one room were to blame.

Each row is one run of 20 or 30 s at peak load, on the same 40 machines.

| | Taker, p50 / p99 ms | Frames a second |
|---|---|---|
| Before | 592 / 761 | 47,000 |
| The beat leaves out what distance explains (`5646c52`) | 532 / 659 | 72,000 |
| The same, with the beat held to 12 ms | 531 / 669 | 76,000 |
| And a broker uses the nearest gateway (`f3a1ce0`) | 479 / 559 | 64,000 |

**The beat** follows the wait for a fill, as a sign of congestion ([08](08-the-beat.md)). On long links that wait is long
with no congestion at all, so the beat sat at its longest and every stage waited for it. Six of the group's least round
trips are now taken off first. The third row shows that nothing more is to be had there: a round takes 40 ms anyway.

**The shared gateway** ([04](04-routes-between-groups.md)) is at another site for two brokers in three, which costs a long
hop each way. In a group whose round trip is over 20 ms, a working member is now its own gateway, and the spare uses the
member nearest to it. That triples the connections, and the hot members send about two and a half times the frames. Entry 04 found that
ruinous in one room, where a beat is shorter than the gaps between a broker's requests and the machines are full. Here rounds are
few, so there is room. Streams still share one route.

## What is left

Three commits of three delays each are 360 ms, and each waits up to 40 ms for a round to start. Only
[a fill in two commits](33-two-commits-for-a-fill.md) would cut much more. `replay` puts the same seat of every group
at one site, so hops between groups are short. Where they are not, add up to four long delays.
