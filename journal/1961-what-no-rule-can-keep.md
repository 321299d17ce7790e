# What no rule can keep from a flood

[1820](1820-what-a-flood-may-cost.md) left three things that one key could do to others. We looked again for rules that end them. One was found and built. For the others, this says what any rule would have to do.

## A reserve

A short group must serve cancels, and a cancel that finds nothing is stored like any other. 1820 gave up on rationing those, since any *rate* fills a reserve in the end. But a short group opens nothing new, so the cancels that *find* something are finite, and need no rate.

| Option | Verdict |
|---|---|
| Admit a request if any of its actions finds something (reasoned) | A member sees the ledger of its last commit. Until the next, one offer lets in any number of cancels, each with 249 riders. One offer can also be reduced a lot at a time. |
| A ration for each owner, by what it has open (reasoned) | A program that loops on a stale cancel uses it up, and then cannot cancel what is open. |
| A trickle for all that finds nothing (reasoned) | It must go by the short members' free space, which the others are not told. |
| The rule below, from half the reserve on (reasoned) | One level fewer, but switches would fire sooner than they need to. |
| **From three quarters on, each open thing pays for four actions** | [Built](bugs/funded-cancels-use-up-a-reserve.md). |

At about 700 bytes for a request with a commit of its own, the worst is 11 KB for each open offer and signing key, and as much again for its reductions. The default's last quarter is 256 MiB. So it now takes some ten thousand offers that were placed before the shortage, or fewer with many keys, where it took one atom.

Two kinds of write remain, and neither can be refused.

- **Reads.** A certified answer needs a commit, which is about 400 bytes however many it answers. A trader may need a read before it can cancel, so to ration reads would let a flood keep out cancels at once. Unrationed, a flood needs two and a half hours for the last quarter.
- **Other groups' messages,** such as reductions of bids, and sweeps from a third group. A stream may not be refused. Its sender would have to ration them in its ledger, which was not built.

## A retention

Suppose that a group refuses no order that is within its rates, and keeps R bytes. Actions have no price.

1. **No rule can go by what a record says.** Two keys with one lot between them can write any kind of record for ever: orders, cancels, transfers and trades. So dropping idle requests, or orders that never traded, only changes what a flood sends.
2. **No rule can go by keys.** One transfer makes another, so equal shares give a flood as many as it likes.
3. **So only funds are left.** They are the one thing that splitting does not multiply. The most that any rule can promise an owner is R times its share of the asset. It could promise no more, since all the other owners may be one flood, or may be honest and owed the same.
4. **That rule must delete by owner.** To delete by age is to delete everybody's. And to keep a flood's excess on top of the retention, as unpaid bytes are kept, is only a larger R.

So the best that can be had keeps the old statements of large holders through a flood, and does next to nothing for small ones, who are most of those that a flood harms. It would rewrite each file by owner, give each account its own horizon, and mend a member's history from copies that all differ. That is another kind of history, and it was not built. The other way out, to refuse, [was built and failed](1620-a-least-age-for-history.md).

What can be had already is: with no retention, or an archive, a flood deletes nothing.

## The allowance of owners with no funds

**Grants and first switches.** An honest one from an owner with no funds is, byte for byte, what a stranger sends. The ledger must remember each, and keys cost nothing. So whatever the limit is, a stranger can reach it, and the next honest one is refused. That was so before there was an allowance, at 250,000 settings. Only proof of funds in another group could tell them apart. A larger allowance would raise a stranger's cost from 5,000 requests an hour, and what it can add to a disk by just as much.

**Orders that wait (S1).** Less was lost here than it seemed. A certificate needs the word of each of its groups, and a group that has given its word knows whom the fill pays. Such a fill *names* the owner, whose order then waits however much of the allowance is spent. So the proceeds of an answer can always be spent, which `a_spent_allowance_keeps_nobody_from_spending_what_a_certificate_gives` shows. Only an order that is sent *before* its fill's answer can be refused, and `in_doubt` is then true. To make that wait too, its request would have to pass and be stated again if it runs, which the audit and statements would have to accept.
