# Candles in the ledger

A daily candle over 56,000 trades took 3.6 s, since it was built by walking the trades.

| Option | Outcome |
|---|---|
| A cache in each broker | Rejected. A client could not verify it, and a restart would walk again. |
| Sums in each delta, with links that skip | Rejected. History would grow, and pruning would take candles with it. |
| The base's ledger keeps them, and certifies a read | Built (M8). |

Over 560,000 trades, a whole day's candle takes 8 to 10 ms through HTTP, Python and CCXT, as it does over ten.

**Costs.** A trade updates four candles. A market that has traded in every interval keeps 6,000, which is about 600 kB of memory, and each checkpoint copies them. That has not been timed.
Candles of under a minute, and those older than the last 1,500 of their kind, are still built from trades. An upgrade from a release without candles starts with none.

**Freqtrade** makes an exchange with no settings to see what it has, which ours refused. `python -m harbourline.ccxt freqtrade` now adds the exchange to CCXT's and runs it.
A `.pth` file would need no line at all, but would import CCXT into every program. Against 12 local peers, freqtrade 2026.9 bought, sold after a restart, cancelled unfilled orders, and chose its pair by the ticker's volume.
