# Letting an edit that takes skip the fence

## The problem

An edit that takes needs five commits, and acts in two parts: it holds its offers on arrival, and rests at its fence. The design's idea was to run it at once, which should give three commits and an instant exchange's trades.

## The trial

[The patch](trials/edits-skip-the-fence.patch) gives a keeper's replacement no fence if it crosses the best bid. It ran on 12 real peers at three sites 40 ms apart, at 800 actions a second for 12 s, with a tenth of the edits taking.
The two were run in turn, in the dev profile, on a busy machine. Waits are p50/p99 in ms.

| Seed | Edit that takes, fenced | Skipping | Taker, fenced | Skipping |
|---|---|---|---|---|
| 1 | 677/806 | 624/796 | 434/562 | 429/550 |
| 2 | 718/860 | 636/880 | 422/560 | 420/561 |
| 3 | 665/766 | 637/811 | 420/553 | 428/568 |

The audit passed the fenced runs. It failed the others at such a replacement, since it checks the fence.

## Why it is left out

**The p99 does not move.** Only asks gain. A bid's edit has no fence to skip. Its five commits come from having no claim, and a claim needs an escrow of its own.

**It undoes the fence for every ask.** The design feared a sale to a second account, but none is needed. A maker replaces its whole offer by an ioc that sells one lot to the best bid, and so is out for the price of one lot's spread.
With the patch, `no_end_of_an_ask_passes_a_bid_that_is_open_though_its_stream_is_held_back` fails in just that way.

Fenced, an edit that takes has 1.4 to 1.5 times a taker's p99 here, against a target of 1.7.
