# No book outlives an upgrade

## The problem

Format 6 has half a book in each of a market's groups, and format 7 has one book in the base's. The groups upgrade at their own times, with offers resting, and perhaps with
fills undecided. Every offer must keep its id, receipt and rank. Format 7 must in turn be able to hand its state to format 8.

## The options

**Export the book.** Its orders, waiters, holds, picks and both groups' entry numbers would become rows, whose encodings last for good. Format 6 has none of them, so there
would be two ways to import, and tests that upgrade a ledger to itself would exercise the one that no user needs yet.

**Rebuild it at every upgrade,** which was chosen. A market is down while its groups differ anyway. Before its end a ledger finishes every entry, as it would if its partner were
cut off (D18). The rows then hold only escrow: offers, the orders that have no answer, and what undecided fills hold. Both groups start with all their offers unsent (D19), and the book
starts empty and down. There is one way in, three new rows, and nothing about the book's inner workings is frozen.

**The keeper's asks go the same way as bids.** The design put them straight into the book. The audit would then have needed its own rule to build that book. Queueing them all as
entries needs no such rule, but a million take 170 MB, which each checkpoint would copy. As unsent offers they take 32 bytes each, and become ordinary entries at 16,384 a commit.

## Details

- An offer that is partly filled enters with what is left, and with what has filled as `counted`, so a later reduction or replacement counts it.
- Format 6 kept an ioc, fok or take apart from its offers. One whose fill is undecided becomes a row of the same table, which waits only for that fill.
- An offer that gave way to its owner's order in an undecided fill of format 6 ends if that settles, and is `Restored` if not.
- Offers that an upgrade makes unsent do not count against the 65,536, or a large book would have refused every new bid until its keeper upgraded.
- The engine already drops a group's messages until its notice, so entries of the old numbering need no rule.
- The audit starts its books anew at a `Rules` record, and expects each open offer again in order of receipt. On a test network it now accepts the same rules twice, since the
  ledger's tests upgrade to the rules that they have. They used to blank that record.

## What failed

The first version marked each sender down, but made no book until an order came. A keeper asks no question of a sender with which it has no book, so a market with no asks refused
its first taker, however long after the upgrade.

## Limits

- An offer that an undecided fill still holds when its turn comes enters when that ends, and loses its rank. Entering it whole would have the book pick lots that are not free, and
  waiting for it would hold up the keeper's other markets.
- Offers that cross at the upgrade trade at the price of whichever enters first, which is the ask unless both groups fill the book at once.
- From format 7 to the next, a bid's replacement ranks by its receipt, which comes one exchange after it came to rest.
- Format 7 does not export the own offers that an undecided sweep has passed. They would stay open, though its answer lists them. Format 8 needs a row for those.

## Old rows in the ledger's tests

A network's name chooses its rules, so the ledger's tests cannot pass from two half books to one. [A patch](trials/upgrade-from-the-old-path.patch) lets them, with `FROM6=1`.
With it the random upgrades passed 60 seeds each from formats 5 and 6, with the audit. It first found two faults in the audit, which judged old replacements by the new rules,
and wanted a ruling for the close of an offer that had given way.
