# A least age for history

**Built, measured and not kept.** The patch is `trials/least-age.patch`, of about 150 lines. It applies to the commit that adds this entry. Only the runs below have tried it: its test in `store` and the other suites were not run.

## The problem

Any key with funds can [flood a group's history](bugs/passing-requests-flush-a-retention.md), and a retention then deletes other people's statements and proofs. The remedy had twice been argued away without a trial. It had to meet three conditions: a flood may cost refusals and never data, one trader must not get everybody refused, and a cancel is refused last.

## What was built

- **A least age.** `history_least_hours` is 24 by default. A closed file gets a note on disk with the group time from which it may go, and the retention stops at the first such file. So this half holds whoever writes, a dishonest member included.
- **Shares.** Once young files fill half the retention, a member turns away any key that sends over twice the mean, or over half of all, in a second. A key always gets 20 orders a second, or 1,000 cancels. A seal counts against its sealer, since nobody can see its owner.

The shares in `member/overload.rs` could not be reused as they are. They go by broker, and a sender that is alone never passes twice the mean.

## What it did

`trials/finds/funded-flood` ran 8 peers, with a retention of 4 MB on BTC's four. Six threads flooded over HTTP for 60 s. A light trader sent a post-only order and an ioc through the same broker, about twice a second. Each row is one run on a busy machine, so the floods' rates are not comparable.

| Flood | Orders that ran | BTC's history at 30 s and 60 s | First height kept | The light trader's orders with no answer |
|---|---|---|---|---|
| Asks from one key, on release 0.7.0 | 126,800 | 3.4 and 3.6 MB | **593 to 607** | 0 of 212 |
| Asks from one key | 39,900 | 2.4 and 2.6 MB | 1 | 0 of 212 |
| Iocs from one key | 38,200 | 2.4 and 2.7 MB | 1 | **66 of its 106 iocs** |
| Bids from one key | 89,600 | 1.6 and 3.1 MB, **not slowed** | 1 | 0 of 184 |
| Asks from 40 keys | 102,500 | 3.4 and **6.7 MB** | 1 | 0 of 198 |

No history was lost, and the plainest flood was held to a trickle at no cost to others. The last three rows each break the second condition.

- **Iocs.** A broker seals for all its HTTP clients with one sealer, so they share one key's allowance. Exempting seals would let any flood through as iocs. A member cannot see a seal's owner until it is ordered, and by then it is in history.
- **Bids.** They enter at the quote's group, and reach the keeper in a stream, which it may not refuse. The sender has no reason to hold anybody back.
- **Many keys.** One transfer each made 40 keys, none of which was heavy beside the others.

In the last two, history grows without a bound until the disk is short. The group then refuses everybody, for up to the least age, and a restart with a smaller retention no longer makes room. That end was not run, but follows from the growth.

## Why it was not kept

Today an operator who sets a retention knows that history cannot fill the disk, and one who must keep history sets none. With the patch, one trader could stop either's group. An honest group that writes more than its retention in a day would stop too, after the upgrade. And everything older than the least age can still be pushed out.

The first guess was that the age would be the hard half, and the shares nearly free. It was the other way round.

## What might work

The shares must go by something that cannot be split or hidden, which means funds, and be charged where the owner is known, which means the ledger. A keeper could tell its senders that it is crowded, as it [tells them that it is short](bugs/bids-eat-a-short-keepers-reserve.md). But the ledger's refusal is itself history. So the requests of an owner who is over its share would have to [pass](../docs/protocol/ordering.md#k9-passing-records), as those of keys with no funds do. That changes what a statement and the audit may rely on, and was not tried.
