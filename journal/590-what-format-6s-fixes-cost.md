# What format 6's fixes cost

48 peers on one 32-core machine, with private accounts and a new market's delay for cancels. Both programs were built with the profile `quick`, and ran in turn.

```sh
harbourline replay gen:seed=6201,assets=12,traders=200000,resting=50000,rate=12000,fills=2700,seconds=10 --as-founded --dir run --report report.json
```

The sites add `--sites 3 --site-delay-ms 40`. Waits are a taker's p50 / p99 in milliseconds. This load has no replacement, granted key or fault, so it shows nothing of what the fixes to those cost. Entries 520, 530, 532 and 560 have that.

## After the ledger's new bounds

| | Format 5 | `f42ec127` |
|---|---|---|
| One room | 94 / 230\*, 91 / 169\*, 29 / 55 | 71 / 298\*, 28 / 55, 29 / 56 |
| Three sites | 462 / 671\*, 356 / 484\*, 337 / 460 | 362 / 498\*, 331 / 453, 332 / 457 |

\* The machine's cores waited 140 to 226 s for their host in these runs, and under 1 s in the others.

Of 16,717 takers, 5 to 40 found too little on offer, and none was refused for another reason.

## After the fixes to jams and to the spare

| | Format 5 | `216b257e` |
|---|---|---|
| One room | 27 / 53, 29 / 55, 28 / 56 | 28 / 55, 27 / 55, 28 / 57 |
| Three sites | 333 / 458, 337 / 461, 327 / 451 | 335 / 457, 325 / 448, 333 / 457 |

In each run 4 to 34 takers found too little on offer, and none was refused for another reason.

## After signing only decided headers, and fencing by default

| | Format 5 | `ff371173` |
|---|---|---|
| One room | 29 / 57, 27 / 55, 28 / 53 | 29 / 57, 28 / 56, 29 / 58 |
| Three sites | 331 / 456, 330 / 454, 329 / 455 | 434 / 564, 432 / 564, 430 / 562 |

The slowest taker between sites waited 859 to 1,542 ms, against 568 to 723. The runs took 7% more CPU. In each, 4 to 42 takers found too little on offer, and none was refused for another reason.

## After the fixes to turns, switches and reductions

| | Format 5 | `e34124a7` |
|---|---|---|
| One room | 29 / 57, 29 / 57, 30 / 57 | 29 / 57, 30 / 59, 28 / 57 |
| Three sites | 332 / 456, 337 / 460, 338 / 462 | 437 / 569, 442 / 578, 433 / 566 |

In each run 5 to 37 takers found too little on offer, and none was refused for another reason.

## After places for every edit, and room on the panel

| | Format 5 | `2577d732` |
|---|---|---|
| One room | 29 / 55, 29 / 55, 28 / 57 | 29 / 57, 41 / 122, 32 / 87 |
| Three sites | 334 / 458, 339 / 466, 331 / 456 | 438 / 570, 433 / 567, 430 / 560 |

The two slow runs in one room were not traced. In the slower, the cores waited 6 s for their host. In each run 5 to 37 takers found too little on offer, and none was refused for another reason.
Edits cost more. In an independent test with 14 makers on links of 200 ms, 5 to 7% were `contended`, where 1.6% had been.

## Reads by granted keys and auditors

An independent test timed [the gate](580-a-current-ledger-for-the-gate.md), once each on shared cores, with 25 ms between members.

| Seconds | Format 5 | `e6f16c4b` |
|---|---|---|
| A granted key's `trades` | 0.2 | 1.2 |
| Its `statement` | 0.6 | 1.7 |
| `export` | 0.7 | 3.0 |
| `audit` | 0.5 | 1.3 |
