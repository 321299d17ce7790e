# Dust

## Problem

A million single satoshis took their receiver's trades from 0.04 s to 47 s to fetch, and its statement to 302 MB. Each was a record in the account's chain, which a client must walk
whole to know that nothing is hidden.

## Options

| Idea | Why not |
|---|---|
| A smallest transfer | It refuses honest ones, and nobody can empty an account. |
| A bond on small transfers that rises with the payee's count | 1% of an asset is 10,000 average balances. Any price that an average trader can pay once still buys about 18,000 entries, or seconds of walking. |
| A record that lets a reader skip a run of receipts | Dust in the same commit as a trade still comes with it, by the thousand. |
| Hold dust apart, and credit it every minute | A certified transfer would be missing from the next read, and balances would not add up to the supply. |
| Credit at once, and write the sum when the payee's chain gets a link anyway | Chosen. |

The first 256 transfers a day that are smaller than a bond are listed as ever, so a test payment still shows its sender. Further ones add no link. A read of the balance adds one, so that a
balance always equals the end of its chain.

On real peers, 8,000 cents sent to a trader while it traded are under 320 entries of its statement, which still sums to the cent.

## Left

Transfers of a bond or more are listed: a million of them give the victim 0.5% of the asset. Fees are listed too, so two keys that trade with each other and name a victim as their broker
can still lengthen its history. Pooling those would take from a real broker the fee of each order, since nearly all fees are under a bond; that needs the payee's say. Where accounts are public, a stranger's reads can force a link each.
