# Format 3's figures at the peak

The manual gave these until format 5 was measured on 40 machines.

## At the peak

240 peers on 40 two-core machines take 40,000 offers and cancels a second, and make 9,000 fills. Each figure is the median of its runs. **They are of format 3, at `2459407`.** Later formats are slower between sites: see [format 4 on 40 machines](trials/format-4/full-size.md), and below. Each ratio is format 3's
p99 over that of format 1, `bc3b83e`, on the same seed: the median, and then the best and worst pair.

| | Pairs | Taker | Ratio | Cancel | Ratio | Takers refused, of 67,000 |
|---|---|---|---|---|---|---|
| One room | 5 | 231 / 578 | 1.8 (1.3 to 2.5) | 151 / 407 | 1.8 (1.7 to 2.9) | None |
| Three sites, 80 ms apart | 3 | 724 / 1,466 | 1.9 (1.1 to 2.6) | 347 / 1,190 | 2.1 (1.1 to 7.4) | 0, 1,393 and 7,614 |
| 2% of peers paused | 3 | 501 / 1,151 | 2.5 (2.3 to 3.5) | 220 / 1,907 | 5.1 (4.5 to 13) | 3,630 to 6,877 |

**Format 3 is slower than format 1, and on these machines it does not always hold the peak between sites or through a pause.** The waits leave out the takers that were refused, of whom format 1 had 4 in all. In one room the peers use 1.27 times the processor time and
1.37 times the disk, and the largest 1.19 times the memory. Format 1 seals nothing and sends a claim by one route, so a member can jump its orders.

Against `b46d470`, in three of the runs in one room, a taker's p99 was 0.90, 0.95 and 1.35 times as long, and a cancel's 1.2, 1.2 and 1.8 times. Disk was 0.83 times, memory 0.64, and processor time the same.
Three more pairs with the pause ran while the machines were at their worst, and both versions were overloaded. Format 3 refused 560, 12,953 and 20,390 takers, and `b46d470` 11,060, 30,173 and 17,680.

Every action in every run was answered, and every audit passed. Not measured: runs of 10 minutes, a killed machine, liars, blind placement, and the most load that it holds.
Races, sweeps and stale claims were last measured at this size [before format 1](113-figures-of-the-first-release.md), at `fc1e320`, when nothing was sealed.

## Where the wait goes

The median taker of the quickest run at the peak, in one room. [`replay`](../docs/testing.md#replaying) prints this for any run, and for the slowest 1% too.

| ms | Route | Queue | Commit | Certify |
|---|---|---|---|---|
| The order | 18 | 14 | 25 | 8 |
| Its claim | 6 | 14 | 34 | 11 |
| The grant | 7 | 13 | 23 | 7 |
| The answer | 10 | | | |

The machines of the three busiest groups are near their limit, and their processor time sets the tail. [The journal](192-the-account-on-slow-machines.md) has each stage's floor.

## Method

Full release builds of `2459407` (`78cf9ef` for the pause) and of the older version ran in turn, for 12 s each, with a fresh seed for each pair. Format 1 had only [the delay between sites](trials/site-delay.patch) added.
Each machine runs six peers and their clients:

```sh
harbourline replay gen:seed=91,assets=60,traders=1200000,resting=400000,rate=40000,fills=9000,seconds=12 \
    --dir run --report report.json --hosts "$HOSTS" --host-index $I
```

| Row | What is added |
|---|---|
| Three sites | `--sites 3 --site-delay-ms 40` |
| 2% paused | `fault=pause,victims=two-percent,window=5,window-at=3` in the trace. The waits are those in the window, the moment of failure included. |

The [load](../docs/testing.md) is skewed and bursty, and `replay` gives the busiest members quiet neighbours. Market makers mark their quotes, and every other order is sealed. The markets have no delay for cancels; a new market's 50 ms would add to a cancel's wait.
Processor time and disk include placing the opening book.

The machines are virtual and shared, and a few at a time lost up to a quarter of their processor time. Format 1 gave 140 / 324 on them, and 53 / 146 on a quicker set of 40. So trust the ratios more than the times.
