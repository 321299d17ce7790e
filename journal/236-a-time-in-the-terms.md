# A time in the terms, and a watermark for polls

## Problem

Each client dated a trade by the commit in which it met it ([the bug](bugs/kb10-times-of-a-trade.md)). [Entry 176](176-one-time-for-a-trade.md) rejected a time in the terms, since fills settle in another order and a poll by `since` would skip some.

## Which time

| Option | Result |
|---|---|
| The Open's | The maker's group cannot know which Opens are on their way, so it could never say that it has all trades up to some time. |
| The earlier of the Open's and the grant's | Never ahead of a commit. But a quiet partner holds every list back to its last message. |
| One for the fill, the latest of all pledges | A sweep's pairs settle on their own terms, and need not know a third group's pledge. An over-faulted home could tell them different times. |
| The grant's, put after all that its payers have said (chosen) | No trade is dated before either of its locks. The ledger already kept the other groups' times (M2), so the Open needs no field. |

A sweep's legs so have different times. Each trade has one.

## Polls

No trade that has yet to settle in a group is dated before that group's oldest open fill. A read gives that time, the watermark, and a list by time ends there.

| Option | Result |
|---|---|
| Two ordinary reads, and the first one's time | Needs no new query. But a fill in doubt has no time that a client knows, so every list would fail during any partition. |
| A watermark in each reading | It costs every balance 6 bytes and a search of the open fills. |
| A read of its own (chosen) | One more ordered read for a list by time, or two if trades are settling. Nothing for a taker. |

**A time can be ahead of the commit that settles it**, by as much as the other group's clock. A walk back to `since` would miss such a trade. Walking back ten minutes more on every poll is too dear, and so is
the greatest lead ever seen, after one bad day. So the ledger keeps the latest time for each power of two of the lead, by market: at most 65 entries.

**Cursors.** A page by time is no prefix of the order of settling, so its last trade's place would skip or repeat some. Running the page on to a point where both orders agree was rejected: in a busy market
each group settles as maker a whole trip after the grant and as payer half a trip, so there may be no such point. The cursor now steps back to the first trade that was left out, and carries the last that was shown.
It has the old form wherever the orders agree.

CCXT's watches dropped rows before each call's `since`. A program that passes its last time would have lost late trades, so only the `since` that starts a watch counts now.

## Cost

Bytes of history in both groups, for one ioc on a private network, with [the salt](237-a-salt-in-the-terms.md) and [the counts](239-counts-that-nobody-can-thin.md).
"Before" is the same records without the new fields.

| Trades | Before | After |
|---|---|---|
| 1 | 1,600 | 1,699 |
| 100 | 53,007 | 53,376 |

Of the first row's 99 bytes, the times are 36.

The first try put 6 bytes in every trade, print and tape entry. That took the largest commit of `long_claims_take_turns_and_hold_up_nobody` to 1,083,349 bytes, past its limit of 1 MiB. A list now states a time only where it changes.

CCXT's purchases no longer wait up to 3 s for their time, and Python's public trades need no call for their commits' headers.

## Limits

A poll can skip a trade if the two groups' clocks are over 10 minutes apart. HTTP's candles still go by when trades were published, since its pages end between deltas.
