"""Harbourline as a CCXT exchange. `async_support` and `pro` have the asyncio class.

The options `genesis` and `brokers` are required. Without `secret`, only public calls work.
`exchange.has` lists the calls, and `reduce_order(id, symbol, amount)` is one more.

Settings are read at each call. A new `secret`, `account` or `genesis` ends the waiting watches.

- These are honoured: `timeout`, `enableRateLimit`, `rateLimit`, `number`, `verbose`, `headers`,
  `userAgent`, `httpProxy`, `httpsProxy`, `wsProxy`, `wssProxy`, `verify`, `cafile`, `ssl_context`.
- To place, edit or cancel one order costs 1/40 of `rateLimit`, since those calls share requests.
- Set `number = Decimal` for exact results. `info` always has them as text.
- `apiKey` and `walletAddress`, if set, must be the account or the key's public half.
- Sandbox mode needs a test network.
- Every other setting and option raises `NotSupported`. That includes `session`, `urls`,
  `newUpdates = False`, `recvWindow` and `createMarketBuyOrderRequiresPrice`: an amount is never a
  cost. Use `create_market_buy_order_with_cost`.

An order's `params` are `timeInForce`, `postOnly`, `clientOrderId`, `expiresAt`, `firstTried`,
and for a market order `slippage` and `cost`. A transfer's are `clientId`, `firstTried` and `memo`.
Trades are paged with `after`.

- `fetch_order` finds an order by `clientOrderId` while it is open and for a day after. A cancel or
  an edit finds only an open one. After any of them has raised `OrderNotFound`, no order that is on
  its way under that name can run. After an edit that gives only the name, it means the new order.
- An edit keeps the order's fee unless there is an option `fee`, and its expiry unless there is a
  parameter `expiresAt`. `None` removes either.
- An edit that gives only that name is safe to repeat: with the terms of the last edit, it gets
  that one's answer. If two overlap, the second waits for the first. One that had no answer is noted
  under `~/.local/state/harbourline`, so its repeat on that machine is known whatever has happened
  since. Otherwise those terms are a new edit once the order has been edited or reduced again. With
  the parameter `editId`, a client id for the edit itself, it runs once from any machine.
- An order with fills that it does not list, as from before an edit, has no `cost` or `average`.
- `cancel_orders` cancels all that it finds before it raises for the rest. `cancel_all_orders`
  returns an empty list. To cancel an order that this program has not seen takes up to 1 s more.
- A halted market raises `MarketClosed`, and `load_markets(reload=True)` finds new ones.
  `refused_meanwhile` raises `OperationRejected`, and an id too old to look up `ExchangeError`.
- In `watch_ticker`, the day's sums follow a trade within about a second.
- A `watch_*` call returns all that came since the last, whatever its `limit`. After an error,
  trades go on where they stopped, and orders start from now. `watch_my_trades` starts again from a
  new `after`, or from a new `since` if it has given nothing yet. An order older than kept history
  may come with only its id and status.

`python -m harbourline.ccxt MODULE` runs a program that finds its exchange by name, such as
`freqtrade trade`. That trades once the market has a finished candle, with this configuration:

    "exchange": {
      "name": "harbourline", "secret": "KEY_HEX", "pair_whitelist": ["BTC/EUR"],
      "ccxt_config": {"options": {"genesis": "net/genesis.json", "brokers": ["http://..."]}}
    }

In a program that has imported Freqtrade, three things are as that needs them:

- `create_order` waits up to a day for an order's outcome, since Freqtrade would place it again.
- An order that ends on arrival with a part unfilled is `expired`, in place of `canceled`.
- With a `fee`, `free` is what can be spent with the fee on top. A purchase's fee is given in the
  base asset, so that Freqtrade keeps back what its sale will need. `info` has it as it was paid.
"""

from importlib import import_module

from .blocking import harbourline

__all__ = ["harbourline", "register"]


def register() -> None:
    """Adds the exchange to CCXT's own, for programs that find one by its name."""
    for flavour in ("", ".async_support", ".pro"):
        theirs, ours = import_module(f"ccxt{flavour}"), import_module(__name__ + flavour)
        vars(theirs)["harbourline"] = ours.harbourline
        theirs.exchanges[:] = sorted({*theirs.exchanges, "harbourline"})
