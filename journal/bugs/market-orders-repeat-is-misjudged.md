# A market order's repeat is misjudged

**Fixed.**

**Found by** an independent test of the JavaScript package and the command line.

A market order is priced anew at each try, so the ledger calls its repeat another action, and the client compares the terms itself ([1091](../1091-brokers-by-url.md)).

| How it showed | Cause | Fix |
|---|---|---|
| A repeat in `createOrders` or `batch` got `client_id_used`. The manual then says to sign again, which buys twice. | Only single orders were compared. | Every way to place an order goes through `NewOrder::judge`. |
| A buy for 30,000 got the answer of one for 100 under the same client id. | A buy by cost was compared with neither size nor price. | The first try's size must be what this cost buys at that try's limit. Two costs that give the same size there still count as one order. |
| Once the price had risen, a filled small buy's repeat failed as bad input. | Its cost was found too small before anyone had asked the ledger. | With a client id, it sends an expired order, which finds the id's holder or leaves the id free. In JavaScript a cost that is too small is then `refused`, since something was signed. |

**Test.** "a market order's repeat is known in a list and at a price that it cannot pay, and another cost is no repeat", in `calls.test.js`.

## By its id alone

After two lost answers, `resolve` of the second try's id said `client_id_used`. It has only the id, and the signed action does not say that it was a market order.

| Option | Verdict |
|---|---|
| Ignore the price of every ioc, and give the first answer | Gives one limit order another's answer. |
| Keep the call's terms in the store | Exact, but still wrong for a caller that has only an error's `id`. |
| Say that it may be a retry (chosen) | True with or without a store. It costs one more `resolve`. |

So if the two orders differ only in what the book could explain, the error is `duplicate`, with `mightRun` and the first try's id. **Test.** "after two lost answers, a market order's retry is not called another action", in `faults.test.js`.

## A cost of nothing

On an empty book a buy by cost was signed for one lot at one tick, even if it could not pay for that: `--spend 0` sent an order. It is now refused as with any other book.
