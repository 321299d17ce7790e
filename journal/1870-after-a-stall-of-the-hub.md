# After a stall of the hub

**After a stall of 5 s, most of what the busiest group ordered was copies. With those gone, it comes back in about 4 s at 60% of the peak, where 0.7.0 takes 10. At the peak it [takes about 10 s](1871-format-8-on-forty-machines-again.md#faults-and-sweeps-at-the-peak), and longer on slower machines.** What is left there is the appeals of some 4,000 fills.

## The questions

[At the peak](1640-format-8-on-forty-machines.md#other-loads-and-faults), a stall of 5 s in the busiest group, the hub, left most takers failing. Its members then sent 15 to 33 MB a second, several times their usual, while they ordered fewer inputs than usual. These needed the forty machines, since a hub with 59 partners and 240 brokers does not fit on one that is shared:

1. What are those bytes, and what does the hub order meanwhile?
2. Which remedy for lateness causes them: records that leave the cache, watches that lapse, backup senders, or streams that are said again?
3. Are the fills that the replay calls "unseen by their takers" those whose watches have lapsed? [They are.](bugs/replay-misses-late-fills.md)
4. With copies gone, does the hub come back? And what do those changes cost at the peak, and in a surge?

## Method

It is [1640's](1640-format-8-on-forty-machines.md#method), with `fault=pause,victims=group,window=5,seconds=20`, and the counters of `trials/bytes-after-a-stall.patch`. Each row is one run. There were three sets of machines, so compare only the rows of one set. "After" is the share of takers that failed from 5 to 10 s after the stall. A fifth of takers trade in markets without the hub, so 80% is all of the hub's.

## What the hub ordered

In MB a second, at `d631d1ef`:

| | Calm | 15 s after the stall |
|---|---|---|
| Words, and certificates of the same | 3.3 | 0 |
| Other certificates, first copies | 0.1 | 12.3 |
| Of those, records that a partner's ledger had said before | 0 | 7.3 |
| Certificates, second and third copies | 0.6 | 7.3 to 13.5 |
| Seals and requests, first copies | 3.2 | 0.2 |
| The same, copies | 0.4 | 0.9 |
| Its blocks a second | 8 | 4 |

A ledger guessed from acknowledgements whether its messages were lost. If one ended just where a repeat had, it said up to 2 MiB again. From a slow group that happens by chance, again and again. Each such repeat then went by all three routes, and each member ordered its copy.

## What was tried

| Set | Change, each on top of those above it in its set | After | Longest lock, s | Bytes for an action |
|---|---|---|---|---|
| 1 | None | Not kept, but 89% before that | 22.0 | 9,262 |
| 1 | Records stay 12 s, and watches 30 | 78% | 16.1 | 7,244 |
| 1 | Backup senders may wait 5 s | 80% | 15.1 | 7,589 |
| 1 | Blocks of 48 KiB | 79% | 18.6 | 7,995 |
| 2 | The receiver asks, and then gets all that is unacknowledged | 81% | 14.9 | 7,172 |
| 2 | A copy is dropped if its like has been ordered when it enters the queue | 78% | 12.8 | 5,914 |
| 2 | Records stay 12 s, and a probe leaves out a large message | 80% | 18.3 | 7,117 |
| 2 | A probe that came late is not answered, and later routes wait longer | 75% | 9.3 | 5,081 |
| 3 | A late probe is answered after as long again, copies are dropped until a block takes them, and records stay for 32 commits | 77% | 13.1 | 5,224 |
| 3 | That, with blocks of 48 KiB | 77% | 8.7 | 5,157 |
| 3 | **As kept:** the receiver names the runs that it lacks, with blocks of 128 KiB | 79% | 13.6 | 5,715 |

Wrong guesses:

- **That the bytes were answers or fetches,** since most frames were. They were blocks. Fetches only follow: they took half a core, for reading large commits from disk, and a seventh of that once records stayed longer.
- **That asking would end the repeats.** At first it left them as they were, at 107 MB in a run. Members' queues are seconds deep and differ, so a probe passed its messages, and the hub asked 924 times for what it already had. Waiting cut that to 260 requests and 65 MB, and naming the runs to 118 and 22 MB.
- **That backup senders' timers mattered.** Appeals and their outcomes go by all three routes at once, whatever those are.

## The choice

| Option for repeats | Outcome |
|---|---|
| Smaller batches, and a longer wait after a large one | It still guesses, and adds rules. Begun, and dropped. |
| A wait that follows the round trip, as TCP's does | Not built. After a stall the last round trip says nothing, and a true loss would wait for seconds. |
| **A small probe, and the receiver names what it lacks** | Kept ([R2](../docs/protocol/fills.md#r2-each-message-arrives-once-and-in-order)). The three sizes of batch and their rules are gone. |

It costs two kinds of message, and one more round trip when over 2 KiB are lost and no backup sender brings them. The hub's memory at the peak was 638 MB in one run, against 490 to 550 before, which may be the records that now stay for 32 commits.

## With room to spare, and in a surge

These are of set 3, with [the receiver's side](1980-a-late-group-orders-each-copy-once.md) too.

| Run | 0.7.0 | Now |
|---|---|---|
| The stall at 24,000 actions a second: failed meanwhile, in the next 5 s, and after | 61%, 66%, 24% | 46%, 22%, 0.4% |
| Three times the peak for 5 s: the same | 34%, 13%, 0% | 40%, 15%, 15%; and 52%, 31%, 15% before runs were named |
| The same, with blocks of 48 KiB | | 35%, 19%, 8% |
| The peak, with no fault | | 1,061 / 2,310 ms, and 0.03% failed |

The surge's run of 0.7.0 lost a third as much time to its hosts as the others did.

## What stands in the way

At the peak some 4,000 fills are open with the hub. Its partners find it silent, and rightly appeal. Each Decided that commits encloses 33 votes, about 10 kB, so 45 MB wait for the hub, which gets through 12 MB a second. Its own fills meanwhile reach their latest time, so it appeals too. That brings 20 to 35 MB of the panel's answers, and a second Decided for many. At 24,000 a second the hub never appealed.

Three ways on, none built:

- **A group that hears most others late should not appeal,** since the answers queue behind what it waits for. That would save about 40% of the bytes.
- **One commit's Decideds could share their votes,** which are the same for up to 128 fills. That changes what a certificate is gathered from.
- **Partners could wait out a silence** until an appeal's latest time. That would pass this test, and no longer one, and would leave a true partition no slack.
