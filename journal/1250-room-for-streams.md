# Streams waited behind new orders

## The problem

On 40 machines, a hub that tipped [computed less than one that held](1100-forty-machines-on-the-standard-load.md#what-stands-in-the-way), and its partners' claims took 650 ms to reach a block. Streams were meant to pass all requests.

They did so only up to a size. Requests filled each waiting block to `block_bytes`, 128 KiB, and a stream joined the first that held under twice that. So once requests queued, streams had 128 KiB of each block. With [257 to 790 bytes](1112-the-second-copy-waits.md) for each of the hub's requests, and rounds of 80 to 100 ms, they need 110 to 420 kB. That is reckoned, and was not counted on those machines.

The rest waited in later blocks, as long as new orders did. Words then came too late, so certificates were ordered too, which took more of the same room. Fills missed their 2 s, and books went down.

No test saw it, since the simulator's loads are too small to fill a block.

## The change

Streams may fill a block to eight times `block_bytes`. A group with quick commits already allowed that.

## Its gain

[The simulated hub](trials/hub-in-the-simulator.patch) has six groups at three sites, and 2,000 actions a second in about the standard mix. That takes three quarters of the hub's time. `BLOCK=10000` scales blocks to that load. Each trouble lasts 5 s, and each figure is one run.

| Trouble | Streams' room | Takers filled | Let in, and failed | Turned away | The filled ones' p50 / p99, ms |
|---|---|---|---|---|---|
| The hub at half its speed | Twice | 900 | 428 | 0 | 1,179 / 3,392 |
| | Eight times | 1,328 | 0 | 0 | 1,324 / 3,022 |
| Three times the load | Twice | 1,691 | 2,312 | 717 | 495 / 6,461 |
| | Eight times | 3,860 | 52 | 808 | 1,345 / 5,914 |

Cancels' p99 in that surge rose from 4.1 to 5.5 s. Three seconds after it, 49 takers were still refused, against 71.

So far fewer fills fail after their work is done. It bounds no wait, and the takers that now fill are the slow ones. That takes [a valve](1251-a-valve.md).

It has not run by itself on real machines. A starved member's commit after a long cut may now hold four times as many streams.
