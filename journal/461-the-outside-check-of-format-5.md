# The outside check of format 5

A tester who wrote none of the system listed its promises, recorded what clients sent and got back under faults, and checked the record against each.
The programs were unchanged optimised builds, run as separate processes on 8 cores of a shared machine. The scripts are not in this repository.

**On `037ee7cd`, no run showed a loss, a fork, a split fill or a wrong answer.** Twelve runs had 171,824 actions, 20,085 fills and 174 faults. Two of them failed at first, one through the checker and one through the script.
An earlier round found two things that the manual did not say. The one that matters to traders is that a short switch can fire late.

## How

Sixteen peers hold four assets with five markets. Traders send every kind of order, cancel, stop, grant and transfer through the HTTP API, plain and sealed, about 160 requests a second.
Some requests are held back, sent twice, or signed again under one client id. Every answer, read and stream message is written down, except those from a broker that is known to lie.

Afterwards a model of its own follows each group's whole history, and the record must agree with it. It checks headers' signatures, and a sample of Merkle roots, with none of the product's code. It does use the product's decoder for records.

A power cut kills peers and then undoes some or all of the pages that they had not synced. Partitions drop packets. Between *sites*, each seat's frames to the other seats are delayed.
Only one member of a group ever lies or loses its disk, but whole groups are killed, paused and cut off.

The upgrade runs have a smaller checker, which needs only the API's JSON. One load runs from the last release (`e491091`) through the upgrade, until a fifth asset has joined and traded.

## The promises

They come from the project's goals and [the promises page](../docs/promises.md). Checks in italics are new.

| Promise | What the record must show |
|---|---|
| A receipt is never lost | Every confirmed answer is in the history, at its place. Each group has one chain, *and three members of the epoch signed each header*. |
| An offer stays fillable | It ends only for a cause, the book shows it, and no ioc misses it. Crossed offers are matched. |
| Assets are conserved | Balances and escrow agree with the model to the atom. No offer is overfilled. |
| All legs or none | Both groups settle the same trades, once. A fok or sweep is whole. |
| Limits hold | Each trade is within both limits, at the maker's price. No self-trade, and no post-only taker. |
| Claims go in order | Places have no gaps, and follow price and time. *None queues for over 1 s.* |
| A cancel or stop is final | Nothing fills after it, and later orders are spared. Expiries and switches keep their times. *No cancel passes an earlier ioc in a market with a delay.* |
| An action runs once | Also under a client id. A refusal or `never_ran` moved nothing. *A reduction leaves what was signed.* |
| Locks end in 10 s | From the lock, or from the healing if the group itself was stalled, or two outages overlapped. |
| Reads and streams are true | Each is newer than its question, equals the model, and has no gap. |
| Keys and privacy | A key keeps to its grant. *A stranger is served no account, and no public answer names one.* |
| Groups go on | They commit beside a faulty member, peers come back, no honest one is blamed, and `audit` passes. |
| Proofs | Statements and proofs verify, and agree with the model. |
| Listing | *Three motions decide. A shut market takes and grants nothing, only a shut one refuses, and delisting closes every offer for good.* |
| An upgrade keeps everything | *Offers, trades, balances and client ids carry over. The same bytes get the first answer, and an old statement verifies.* |

Each of the 21 new or replaced checks of the main checker, and all 14 of the upgrade's, fired on a doctored record.

## The runs

Each had a fresh seed and 30 to 55 s of load, or about two minutes for an upgrade. A fault that combines two kinds, such as a lie while others lose power, is counted once.

| Run | Seed | Faults | Actions | Fills | Checks | Broken |
|---|---|---|---|---|---|---|
| Control: private, listings | 333144 | None | 8,353 | 1,172 | 221,213 | None |
| One room | 816036 | Kills 6, partitions 3, lies 2, handovers 2, pauses 1 | 18,659 | 2,562 | 494,490 | None |
| Python, command line, proofs | 773908 | Handovers 3, pauses 2, partitions 2, old or empty disks 2, kills 1 | 7,955 | 1,203 | 238,150 | None |
| Ladders of up to 2,560 offers, fenced | 371088 | Partitions 4, lies 3, old or empty disks 2, power cuts 2, kills 1, pauses 1 | 33,793 | 1,602 | 858,583 | None |
| A liar in each group | 916049 | Lies 16, wrong clocks 5, slow disks 2, old or empty disks 1 | 17,576 | 2,493 | 470,606 | None |
| Power cuts | 666201 | Power cuts 10, old or empty disks 6 | 16,705 | 2,167 | 416,807 | None, once the checker was mended |
| Sites, 25 ms each way, fenced | 840655 | Partitions 4, handovers 2, kills 2, lies 1, old or empty disks 1, packet loss 1 | 16,324 | 2,222 | 401,456 | None |
| Sites, 15 ms, fenced, two hot markets | 68043 | Lies 8, power cuts 4, old or empty disks 4, pauses 3 | 14,784 | 1,872 | 361,683 | None |
| Private, fenced, hot, listings | 77454 | Pauses 5, kills 3, partitions 3, handovers 2, old or empty disks 1 | 16,656 | 1,529 | 374,152 | None |
| Listings | 183596 | Pauses 4, partitions 3, power cuts 2, lies 2, old or empty disks 1, kills 1 | 15,631 | 1,862 | 389,165 | None |
| Upgrade after all lose power; new asset | 813136 | Power cuts 6, kills 4, handovers 3, pauses 3, partitions 3, old or empty disks 1 | 2,731 | 696 | 14,005 | None, in either run |
| Staged upgrade, sites of 10 ms; new asset | 260073 | Partitions 9, power cuts 6, pauses 2, handovers 1, kills 1, old or empty disks 1 | 2,657 | 705 | 13,700 | None, in a second run |

`harbourline-check run --rate 20` gave a second opinion, on 20 peers. Only its check that sweeps are retried never arose.

| Options | Seed | Actions | Fills | Broken |
|---|---|---|---|---|
| `--one-liar --operators --listings --seconds 80` | 8513 | 15,988 | 2,637 | None |
| `--private --calm --seconds 50` | 6599 | 16,168 | 3,209 | None |
| `--delay-ms 20 --spread --seconds 70` | 20428 | 12,123 | 2,032 | None |

## Every flag, and what it was

The same matrix, without the ladders, first ran on `655150b0`, along with six other runs: ladders, overloads, outages of 30 to 45 s, and a control. Six trial runs used `85f8891`. The last two flags are from `037ee7cd`.
An earlier run (private, fenced, seed 903117) had raised the first two flags below. Its record was not kept, and its seed fixes only the faults, so they were judged from like cases in new records.

| Flag | What the record showed | At fault |
|---|---|---|
| A switch still unfired 4.2 s after its setting | J7 has a short switch wait as a cancel-all would: for the fence, up to 1 s, and then up to 3.5 s behind claims. The checker allowed 3.9 s, having assumed a delay of 300 ms. It now takes the delay from the genesis file, allows none to an owner with no offers, and wants a waiting claim to explain a long wait. | The checker, and the manual |
| A match left out a pair, once | An older order that could take the maker was still waiting, as M2 says. The checker now looks for that order. | The checker |
| The same, three times | The offer was giving way to its owner's order, and closed for that within a few commits. The code keeps such offers out of matches on purpose, which O6 now says. | The checker, and the manual |
| A replacement answered just after a cancel-all | In the same commit it completed as `stopped`, with nothing escrowed, placed or traded (O3). | The checker |
| No answer in calm times | A retry of a switch's setting was dated 45 s back, and got `retry_too_old` (O9). The checker now checks that age. | The checker |
| `forgotten` after the upgrade, 57 times | Each was an old request that had itself done nothing, such as a retry under a client id (O1). | The new checker |
| A delisting that was never decided | The script gave up while all four members were down, so no motion was made. It now waits longer, and the same seed passed. | The script |
| An ioc missed an offer (power cuts) | It was a replacement, and its partner group had lost power. Its answer gave the reason `fill_aborted` (O10), which the check did not read. It now accepts that reason beside a stalled group, and the same record passes. | The checker |
| A partition could not be lifted (staged upgrade) | The upgrade script had no network namespace of its own, so two runs shared their firewall tables. Every other check held. Both ran again apart, with the same seeds, and the table has those runs. | The script |

**A short switch is later than in format 4,** which promised that no offer is open after its time. With one fenced market's other group paused, a switch of 200 ms let an order trade in a second market 400 ms after it was due.
That happened 3 times of 3, and in none of 3 without the pause. J7 allows it, and a switch of over 4.5 s is not affected. O8 and the changelog now say so.

## Not covered

- Separate machines, 240 peers, the peak load, or any run of over a few minutes. So nothing was pruned, and no limit on room was reached.
- Real power cuts. The imitation undoes writes to files, but not changes to directories.
- A private network with liars or between sites, since it accepts no injected faults and the kernel had no `netem`. No private network was upgraded, nor one of formats 1 to 3.
- Liars during an upgrade or in a new asset's group, lies other than the built-in ones, over-faulted groups, and steps of a whole group's clocks.
- What a member can read of a seal, and whether races favour a seat.
- FIX, CCXT, the web page and brokers with no seat.

A second reader went through four of the replaced checks. Those of the switch and of `retry_too_old` are as strict as before. **Two are looser.**
The check of matches ignores M2's limits of 1 s, 3.5 s and 64 orders; in the final runs' one case, the older orders had waited 178 ms. And a replacement that places nothing may now be answered after the cancel-all that stopped it, which O8 did not allow when the check ran.
The changes for `fill_aborted` and `forgotten` had no second reader. The check that no cancel passes an earlier ioc arose only 67 times.
