# What a typed price is compared with

The guard against a mistyped price let a sale at a hundredth of the market pass in two ways: if the other side was [empty](bugs/slipped-digit-passes-an-empty-side.md), and if the book [could not be read](bugs/market-order-is-priced-from-an-old-watch.md).

## The rule

| Option | Outcome |
|---|---|
| Only the other side's best, at 5% | The bug. A token bid at the mistyped price also defeats it. |
| The last price too, at 5% | Rejected. The last price can be of any age, so after a fall it would refuse a sale at the best bid. |
| The order's own side too, at 5% | Rejected. In a new market a bid of 59,000 after one of 50,000 is ordinary, and the command line would refuse it. |
| Those two at 25%, and the last price only as far as the order's own side agrees | Built. A slipped digit is 90% or 900% off. |

The 25% is a judgement. A market that has no offers and no trade has no guard.

The first build also refused the manual's own commands, on a test network whose last trade was at 20: they buy from the only ask, at 60,000. No rule can tell that from a token offer. So where an order takes an offer near its limit, and only the last price speaks against it, the page asks but the command line sends.

## When the book cannot be read

The command line waited 1 s, warned and sent. That timer took slow for gone, so it is deleted: the check has the command's own timeout, and then refuses. The page asks after 10 s. Asking after 1 s was considered, but on a slow line the page would ask at every order, and people would stop reading.

## Cost

| | Before | Now |
|---|---|---|
| Reads for the command line's check | 1, beside the market's look-up | 3 at once, after it |
| The same for a post-only order | 0 | 3 |
| Reads for a limit order's preview | 0 with a watch, else 1 | 4 at once, and 1 more if it would trade |
| A limit order while one of the market's groups is down | Sent | Needs `--force`, or a second press |

The page previews a changing book at most twice a second.
