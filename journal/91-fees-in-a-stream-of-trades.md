# Fees in a stream of trades

## The problem

A trader must be able to work out its balances from its trades. `watch_my_trades` follows the account's history in the base
asset. But a fee is recorded only where it is paid, so a purchase's fee is in the quote asset's history, which another
group keeps. It is also recorded once for an order and a fill, not for each trade.

## Options

| Option | For | Against |
|---|---|---|
| Take sales from the base's history and purchases from the quote's | No extra wait. The Rust client does this. | The two streams have no common order. A resume needs two numbers, and the released `after=balance.sequence` cannot be turned into them without missing a fill that is in flight. |
| Follow both, and join them | One order | The quote's socket sits unread between purchases, and has a gap to fetch each time. |
| Follow the base, and look each purchase's fee up (chosen) | One order, one number, and old programs go on working | A purchase waits for one more read. |

Only the last was built. With a load average near 45, a purchase came 21 ms after the same trade in `watch_account` at the
median, and a sale no later. A read took 10 ms then. One lookup keeps every fee on its page, so a busy stream shares the cost.

The first version began every walk with a page of 16 changes. The last 100 trades then took 164 ms, beside 30 ms for the
plain HTTP call, since each of the two histories took three pages. A walk now starts with a page as large as its caller expects.
That gave 94 ms beside 11, in one run with a load average over 60. Two histories are still read where the released client read one.

## A fee for each trade

The ledger rounds each trade's fee down, and records the sum. The rate is in the request, which history does not always show.
Each trade's fee only grows with the rate, so any two rates that give the same sum give the same share for every trade. The
client finds one such rate by bisection.
