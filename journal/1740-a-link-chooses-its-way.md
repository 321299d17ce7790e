# 1740. A link chooses between TCP and its courier

## The problem

Testers showed couriers failing in six scripts, and doing worse than TCP in four ([one](bugs/courier-misjudges-its-line.md), [two](bugs/lossy-link-is-slow-to-get-its-courier.md)). On 40 machines that lose no packets, starved hosts made TCP send probes, those counted as losses, and couriers then nearly doubled what the starved hosts wrote.

All come from two things. The courier guessed at the line: a queue from the least round trip, a loss from any gap. And nothing ever checked the guess against TCP, or undid it.

## Loss detection and the window

| Option | What we know | Why not |
|---|---|---|
| quinn-proto's controllers alone | Read in 0.11.19. `Controller::on_ack` takes an `RttEstimator`, which only the crate can make, and its loss detection is part of `Connection`. | They cannot be used alone. |
| All of QUIC, with parity beneath | Not built. [1080](1080-links-that-lose-packets.md) has it without parity: ten rounds take 521 ms under Cubic with no loss, against 416 on TCP. | It adds a second handshake, and the parcels' numbers would still be needed to change ways. |
| BBR, written out | Not built. In 1080 the kernel's takes 524 / 812 ms with no loss, and gets 4 to 70 times Cubic's share. | It paces each block over a round. |
| **RFC 9002's times and RFC 9438, counting parcels** | Below | |

Cubic uses no delay, so a longer route cannot mislead it. With parity beneath it, random loss hardly reaches it. One number is ours, the segment. The table has waits in ms, p50 / p90 / p99, on the tests' made-up line: 2.5 MB/s, 1% of loss, and 40 ms of total loss every so often. The best possible is 40. These were taken while other details still changed, one run each.

| Segment, bytes | Every 10 s | Every 3 s | Every second | Dropped on a full line of 1 MB/s |
|---|---|---|---|---|
| 1,400 | 40 / 40 / 95 | 760 / 14,480 / 18,480 | does not keep up | not noted |
| 5,600 | 40 / 40 / 95 | 129 / 1,845 / 2,414 | does not keep up | not noted |
| **8,000** | 40 / 40 / 135 | 40 / 120 / 217 | does not keep up | 1.8% |
| 14,000 | 40 / 40 / 95 | 40 / 40 / 160 | does not keep up | 2.2% |
| 56,000 | 40 / 40 / 95 | 40 / 40 / 160 | 40 / 95 / 175 | 9.6% |

With steady loss of 0.1 to 5%, 1,400 to 56,000 were alike, with a p99 of 40. We took 8,000, which is also the largest piece now: with packets of 60,000 bytes, parity had been whole copies.

So it is not the two RFCs to the letter. There is no threshold by packets and no HyStart++, the first window is 256 KiB, bursts that fit the window are not paced, and over 8% of loss counts even if parity mends it.

## Which way

| Option | Why not |
|---|---|
| Leave after some seconds with no loss | A limit on UDP makes its own losses. And TCP would take over with a cold window, which failed a fifth of takers in 1080. |
| Try each way in turn | A second on TCP at 5% of loss stops a group. |
| Count which way's copy comes first | Equal ways tie, and on a shared line the slower never comes first, though it takes half of the line. |
| **Send both ways, and compare what TCP carried with what arrived** | |

That needs only the sender's figures, and costs bytes but no time. On a lossy line TCP is slow, so its trials are cheap: they added 5% at 0.1% of loss, and 1% at 1%. [Links](../docs/protocol/links.md#choosing-the-way) has the rules. They replace the test for a hopeless line, its pauses, and the stream's keep-alive.

A calm link must cost no more than TCP, so parcels over TCP were not enough. A stream now has an `End`, after which the courier sees no byte and has no socket or timer.

A resent packet counts as lost only when later bytes have been acknowledged and the other end has not called it a copy. Twelve starved peers with no loss resent 70 packets in 30 s, and no link sent datagrams. After five losses of 60 ms, 28 of 132 ends did, none did 9 s after the last loss, and the last socket had closed 9 s after that or so.

## What was wrong at first

- **A deadlock at the end of a mark.** The receiver stopped reporting, and a sender with over 8 MiB waiting needed reports to reach its own `End`. Only the trial with endless flows showed it. What is not yet cut now goes as plain frames.
- **Lost datagrams grew the window,** since a report only gives the newest number.
- **Parcels cut to fit the window** were a third parity on a narrow line, which carried 59 to 75%. Whole parcels that leave bit by bit carry 79 to 86%.
- **Smoother pacing made things worse.** It spread a full line's losses so evenly that parity mended them, and 14% were dropped. The limit of 8% brought that to 5.6%.
- **A lull passed for a clean line.** While a group was cut off, its other links had little to say and went back to TCP, just before its backlog came. TCP must now carry 1 MiB with no loss, or lose nothing for 32 s.
- A timer that was due at once was run again in the same turn, for ever.

## On a full line

Mbit/s over 60 s at 80 ms, for endless flows over real sockets (`trials/lossy-links/fair`), one run each on a busy machine. A *link* chooses its way, and *datagrams* are kept from leaving.

| Line; queue | Cubic alone | Link alone | Link : Cubic | Two links | Two Cubics | Datagrams alone | Datagrams : Cubic | In 1080 |
|---|---|---|---|---|---|---|---|---|
| 20; 80 ms | 19.3 | 18.4 | 10.0 : 9.0 | 9.2 : 9.6 | 12.5 : 6.8 | 18.4 | 15.9 : 2.6 | 15.6 : 3.5 |
| 20; 20 ms | 19.0 | 16.5 | 9.2 : 8.9 | 8.0 : 6.8 | 11.2 : 7.9 | 17.1 | 15.2 : 2.1 | 18.1 : 0.6 |
| 100; 80 ms | 96.4 | 92.8 | 53.5 : 40.0 | 46.0 : 45.2 | 61.4 : 35.0 | 94.1 | 79.8 : 14.9 | 81.4 : 13.8 |
| 100; 10 ms | 76.8 | 44.0 | 33.6 : 19.5 | 18.8 : 39.5 | 55.5 : 34.5 | 51.2 | 41.1 : 24.5 | 37.2 : 24.8 |

The fairness comes from leaving, and not from the window.

## The scripts

They ran on four cores that compilers shared, and three of them need more than that gave.

| Script | Before | After | With `--control` |
|---|---|---|---|
| A longer route | 98% of takers failed | Passes: 0 to 0.8%, in three runs | Passes |
| Limited UDP | 19% of the earlier trade | Passes: 128%. A later run was too starved to start. | Passes |
| A NAT that keeps ports | 14 of 38 ends on TCP | Passes: none of 30, and none of 34 | Passes |
| 1% of loss at a quarter of capacity | not run | Passes: none failed | Passes |
| A healed lossy link | 13.8 s, with 3 commits | **Fails its 10 s:** 10.5 to 17.6 s, with 31 to 84 commits | Fails: 10.1 s |
| The same at half of its rate | 12.4 s, with 4 commits | Passes: 5.1 s, the worst of four cuts | not run |
| Five short losses | 27% failed | **Fails:** 15% | Fails: 21% |
| The same at 8,000 a second | 3.4% failed; 1,536 ms | None failed; 828 ms, where it allows 800 | Passes: 765 ms |
| Reordering | Too busy to tell | Too busy to tell | not run |

At half of its rate the last passes with the old program too, so only the test on the made-up line shows that fix.

## What is left

- **A trial cannot show what TCP would do alone on a full line with a short queue.** There the datagrams' bursts keep TCP's window small, and an endless flow gets 44 Mbit/s where TCP gets 77. It got 46 before.
- A line that loses 1%, and all of its packets for 40 ms each second, does not carry 2.5 MB/s either way.
- A listener behind a Linux NAT that forwards only TCP used to get datagrams through when it happened to send first. Now it never does.
- The courier's code grew by about 500 lines, most of them for the choice and the end of a mark.
