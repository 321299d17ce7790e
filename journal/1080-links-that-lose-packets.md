# 1080. Links that lose packets

## The problem

At 1% of loss between sites, 79 to 97% of takers failed. On 40 machines with packets of 1,500 bytes, 0.1% was enough: 6% of the fills were made.
Two things go wrong. Cubic's window falls to about 11 packets. And a round waits for the last packet on six links, so nearly every round has a loss, and pays a round trip for it.

The aims were a p99 within 1.2 times the calm one at 0.1%, within 2 times at 1%, and under 1% failing at 5%, on hosts that nobody has tuned.

## Does TCP slow commits with no loss?

Hardly. `trials/lossy-links/held.py` times each write until its last byte leaves the kernel. Sixteen peers ran at 3,000 to 3,500 a second, 80 ms apart, with and without 15 ms of jitter.

| Link | Writes held over 5 ms | Their share of the bytes | p99, ms |
|---|---|---|---|
| Between working members | 0.1% | 0.4 to 2% | 0 |
| To the resting spare | 28 to 31% | 68 to 85% | 160 to 300 |
| The same, with `tcp_slow_start_after_idle=0` | 5% | 19% | 106 |

We had guessed that Linux shrinks a window that is not kept full. It does not while acknowledgements come, so only a new largest burst takes a second round trip. The spare's feed pauses for longer than the retransmission timeout, so each burst starts from ten packets. That delays no quorum, and is as it was.
Links between groups carried too little to judge. Nothing was paced, and no buffer was full.

## The options

`trials/lossy-links/rounds` has three members, 40 ms apart, who each send a block once they have both of the last round's. A cell is the time of ten rounds, p50 / p99 in ms, from one run of 20 s on a busy machine. The ideal is 400.
The last column is the processor time and the packets of a round, with no loss. It includes the kernel's work for a device with no offloads.

| Blocks of 60 kB | No loss | 0.1% | 1% | 5% | µs; packets |
|---|---|---|---|---|---|
| TCP, Cubic | 416 / 424 | 1,140 / 1,749 | 4,919 / 5,521 | 15,476 / 15,608 | 1,309; 282 |
| TCP, BBR | 524 / 812 | 753 / 1,281 | 1,748 / 3,384 | 2,348 / 2,860 | 3,156; 327 |
| All twice, on two connections | 424 / 433 | 1,022 / 1,425 | 4,652 / 5,340 | 12,093 / 13,205 | 2,294; 556 |
| Striped over 16 connections | 426 / 438 | 683 / 1,374 | 2,034 / 2,851 | 4,135 / 5,135 | 3,100; 354 |
| QUIC (quinn-proto), Cubic | 521 / 562 | 1,224 / 2,287 | 4,216 / 4,857 | no round | 5,087; 278 |
| QUIC, BBR | 416 / 426 | 609 / 1,092 | 1,240 / 1,536 | 1,894 / 2,495 | 2,391; 270 |
| QUIC with no congestion control | 416 / 426 | 574 / 830 | 1,045 / 1,334 | 1,762 / 2,141 | 2,298; 271 |
| **Datagrams with parity** | 424 / 431 | 425 / 513 | 429 / 513 | 442 / 564 | 2,096; 272 |

| Blocks of 1 kB | No loss | 0.1% | 1% | 5% | µs; packets |
|---|---|---|---|---|---|
| TCP, Cubic | 405 / 420 | 405 / 528 | 487 / 696 | 939 / 1,445 | 321; 9.3 |
| TCP, BBR | 405 / 446 | 405 / 554 | 418 / 651 | 890 / 1,693 | 327; 9.3 |
| All twice | 406 / 422 | 406 / 408 | 406 / 526 | 565 / 754 | 404; 18.4 |
| QUIC, BBR | 406 / 413 | 407 / 554 | 407 / 674 | 862 / 1,235 | 417; 7.7 |
| **Datagrams with parity** | 407 / 409 | 408 / 409 | 408 / 411 | 408 / 530 | 483; 9.3 |

An earlier build of the last had p99s of 528 and 527 at 0.1% and 1% with small blocks: one stall in a run sets that figure. With large blocks, parity took 2,320, 3,268 and 5,340 µs, and 4, 11 and 25% more packets.

- **QUIC with no control at all is the limit for anything that repairs by a round trip,** and it misses both aims. So no choice of congestion control could do.
- Sending twice cures only small rounds. BBR is also not allowed to an ordinary user, unless it is the host's default.
- Separate streams were not tried. A round needs all of its block, so it has nothing that could pass.
- Parity beneath QUIC was not built. It would hide losses from QUIC's control, and QUIC would bring a second handshake, with its own admission, twins and crossing dials, while TCP stays for clients, format 6 and firewalls.

## The decision

A link stays one TCP connection, which alone says who is there and when the link is dead. A [courier](../docs/protocol/links.md) only moves its bytes. Its UDP socket is connected, so strangers have nothing new to talk to.
That leaves two ways to carry bytes, and a transport of our own of about 1,200 lines. It replaces no mechanism. Any use of UDP needs TCP behind it, and nothing on TCP alone came near.

One rule covers blocked UDP, a smaller MTU, a paused peer and a dead one: what goes unanswered twice goes by TCP.

## What was wrong at first

- **A courier on every long link.** On 40 machines with no loss and large packets, the peers ran on 23.2 cores against 21.2, and the peak tipped into overload in both runs. Packets were fewer (7,200 against 8,400 a host at 25,000). But TCP acknowledges in the kernel, and a report wakes the loop at both ends: the hub wrote 1,850 times a second against 1,300. So a link now waits for a real loss, and reports wait 100 ms and not 50.
- **No pacing.** On 20 Mbit/s with a queue of 20 ms it carried 2.7 Mbit/s, where Cubic carries 19. Pacing after congestion gave 15.9. Repairs in portions, and no parity behind a long queue, gave 17.8.
- **H-TCP's growth** took 10 to 15 times Cubic's share of a deep queue. With Cubic's curve and pacing it takes 4 to 6 times.
- The property test found a window that stayed full for ever, of datagrams whose parcels the stream had reported.
- The testbed locked each port by holding it for UDP, so a peer on loopback could not open its socket, and stayed on TCP.

## Real peers

A taker's p50 / p99 in ms. **These two tables are from the build with a courier on every long link.**

| 40 machines, 15,000 a second, MTU 1,500, one run each | No loss | 0.1% | 1% |
|---|---|---|---|
| TCP | 805 / 1,386 | 1,905 / 29,426 | not run |
| Couriers | 787 / 1,395 | 923 / 1,741 | 866 / 1,769 |
| Their peers' cores (TCP: 15.7) | 16.6 | 17.9 | 17.8 |

That is 1.25 times at 0.1%, which misses 1.2, and 1.27 times at 1%. The hosts stole 0.26 of a core in the lossy runs, against 0.18.

| 16 peers on four cores, three alternating runs | TCP | Couriers |
|---|---|---|
| 1,000 a second, 5% | 79, 80 and 80% failed | 422 / 1,023; 439 / 1,096; 395 / 829; none failed |
| 8,000, no loss | 1,161 / 5,399 (8% failed); 1,655 / 3,465; 736 / 1,069 | 1,534 / 8,036 (21%); 1,909 / 6,300 (13%); 763 / 1,153 |
| 8,000, 0.1% | p99 of 18,121; 11,796; 11,272 | 678 / 1,053; 968 / 2,503 (0.2%); 611 / 1,323 |
| 8,000, 1% | 85, 85 and 89% failed | 1,935 / 6,840 (23%); 1,292 / 2,011; 567 / 794 |

8,000 is about 80% of capacity. The host took 149, 81 and 0 s of processor time from the couriers' runs, and 10, 97 and 38 s from TCP's, so only the third pair is fair. The calm stretch came first, and has the start's backlog in it.

With links that wait for a loss, at 3,000 a second on a busy machine, one run each. Nobody failed.

| Loss | Before it | Its first 3 s | After that |
|---|---|---|---|
| 0.1% | 520 / 623 | 519 / 674 | 539 / 709 |
| 1% | 529 / 1,015 | 592 / 1,192 | 601 / 743 |
| 5% | 487 / 1,311 | 658 / 1,622 | 548 / 692 |

With couriers from the start, losses of 1% in runs of five gave 584 / 984 against 478 / 761. Blocking UDP under load gave a p99 of 1,327 for 2 s, and no failure. After a cut of 2 s, 32% failed in the next 2 s, against 59% on TCP.

## In real congestion

Mbit/s over 30 s, for endless flows.

| Line; queue | Cubic alone | Courier alone | Courier : Cubic | BBR : Cubic | Two couriers |
|---|---|---|---|---|---|
| 20; 80 ms | 19.3 | 19.0 | 15.6 : 3.5 | 15.1 : 3.7 | 8.5 : 10.5 |
| 20; 20 ms | 19.0 | 17.8 | 18.1 : 0.6 | 18.1 : 0.9 | 15.2 : 3.4 |
| 100; 80 ms | 96.4 | 95.2 | 81.4 : 13.8 | 82.8 : 11.0 | 54.8 : 40.4 |
| 100; 10 ms | 83.3 | 46.0 | 37.2 : 24.8 | 90.8 : 1.3 | 40.7 : 29.8 |

It backs off, but is as unfair to Cubic as BBR is. A short queue's losses look like a faulty line's. A stricter rule for senders with a backlog was not tried: a busy host's delay would then shrink a lossy link's window, and the backlog would feed itself.

## What is left

- **A link never goes back to TCP for being clean,** so in time one loss or short cut gives every link a courier, and costs 6 to 9% of the peers' processor time. Going back is not safe as it stands: when UDP was blocked a few seconds after a cut, 17 to 20% of takers failed for 7 s, probably since the cut had left TCP a small window. Letting the loop take a report without polling the core should save much of that cost.
- Each link learns its losses alone, so a quiet one pays for its first.
- A queue or tunnel that drops a whole batch of datagrams at once defeats parity, as long runs of losses do.
- A stock kernel gives a UDP socket 416 KiB. The runs on one machine had that limit; the 40 machines allowed 8 MiB.
- Clients' connections are plain TCP.
