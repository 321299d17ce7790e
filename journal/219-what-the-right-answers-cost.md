# What the right answers cost

Format 5 began with the known wrong answers, and no work on speed. Each fix was counted by itself in its own entry, from 230 on. These are timings of all of them together, against `e491091`,
on a quiet machine of 32 cores, in three alternating pairs. Waits are a taker's p50/p99 in ms.

At `b9fb023`, with the first form of the line and of the ending state:

| Load | Format 4 | Format 5 |
|---|---|---|
| Six hosts of two cores, 9 assets, 5,000 actions a second | 67/128, 66/116, 66/114 | 68/120, 66/120, 65/114 |
| The same with 4 assets and 16,000 | 89/185, 87/174, 79/170 | 87/211, 82/195, 97/229 |
| Three sites 80 ms apart, 12 assets, 8,000 | 647/1,040, 646/1,011, 645/993 | 673/1,397, 676/1,333, 671/1,352 |

At `36ddc08`, with 12,000 actions a second between sites, it was 696/1,135, 700/1,112 and 710/1,174 against 750/1,829, 771/1,982 and 792/1,952. The load differs, so this does not show how much the later fixes added.
In the ledger's own harness they added about 100 ms (entry 242).

In one room the fixes cost little, since a wait for another group is short there. Between sites a third to a half of all claims wait for an older order, a round trip or more each (entry 241). So the tail is now set by
the book's being in two halves, and quicker commits alone will not halve it. Entry 242 ends with a design in which a market's home orders both.

## Format 4 against format 3, as the manual had it

48 peers on one 32-core machine take 12,000 offers and cancels a second, and make 2,700 fills. Each figure is the median of five alternating runs of `quick` builds, `dd38be1` against `300ef26`, with a fresh seed for each pair.

| | Taker, format 3 | Format 4 | Cancel, format 3 | Format 4 | Worst pair's taker p99 |
|---|---|---|---|---|---|
| One room | 48 / 84 | 63 / 115 | 38 / 69 | 46 / 85 | 80 to 119 |
| Three sites, 80 ms apart | 524 / 605 | 709 / 1,147 | 237 / 507 | 330 / 769 | 602 to 1,188 |

The peers use 6 to 7% more processor time, and 1 to 5% more disk. Every action was answered and every audit passed, and under 0.1% of takers were refused by either. On a busy host, format 4's p99 in one room has been as bad as 182, against 99.
[Entry 1446](1446-what-formats-1-to-6-fixed.md#what-the-fixes-cost) says which fixes cost what.

```sh
harbourline replay gen:seed=94001,assets=12,traders=200000,resting=50000,rate=12000,fills=2700,seconds=10 --dir run --report report.json
```

