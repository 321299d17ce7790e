# Sheltering a market from claims built to fail

## The problem

The abort budget ([36](36-wait-die.md)) is kept for each trader and broker, and both can be multiplied. On 16 real peers, 400 sweeps a
second from 2,000 keys, each taking a market's best offers and failing in another group, tripped no budget. Of 200 ioc orders,
20, 28 and 26 filled.

Writing the test showed a second way, which 36 says cannot exist. A sweep in a single group queues on a market's best offers because it is short
by one that its own trader is just taking. It holds nothing, but an offer with a queue gives nothing to later claims. That
shut out all 40 takers of 40. So the rule speaks of *ties*, which cover both.

## Options

These were reasoned; only the last was built.

| Option | Why not |
|---|---|
| A market in debt refuses sweeps | A failure on one junk offer shuts every honest sweep out. |
| An offer rests after a failed sweep | Quotes live for seconds, so each new one has a fresh budget. |
| A sweep reserves only after the other groups have | Two such markets wait for each other. |
| Book claims always wait for tied offers | An honest sweep would then delay takers, who might lose free size meanwhile. |
| All claims on the market wait in one line | The trader could delay every taker with one large ioc of its own. |
| **Takers go first, while the market is in debt** | Chosen. |

The debt refuses nobody. It only switches on a rule of turns, so it can trip early, and an honest market behaves as before.
A short claim waits for the ties that came before it, and what they give back is kept from new ties until it has been served.
Offers that nobody tied are never kept, so a sweep with no rival is not touched.

Our first version ended a tie when its fill's outcome was known, and helped no ioc at all: 8 of 40 filled. A sweep of three groups
keeps its offers through the second run (F7), so the waiters were served just too early. A tie now ends when its offers are free.

## Results

In made-up time, 400 keys through 240 brokers (`crates/market/tests/ledger/shelter.rs`):

| Trick | Hops, ms | Of 40 iocs, filled before | After | Longest wait, ms |
|---|---|---|---|---|
| Fail in another group | 10-25 | 7 | 40 | 105 |
| The same | 100-150 | 2 | 40 | 701 |
| On two offers in turn | 10-25 | 15 | 40 | 106 |
| Queue in one group | 15 | 0 | 40 | 74 |

Foks, takes and gtc orders also all fill. On the real peers above, all 200 iocs filled in each of three runs, with a p99 of 37-39 ms
against 27-32.

## What it costs, and does not promise

- An honest sweep that wants the besieged offers waits longer: at worst 627 ms against 182, though all 40 filled. It cannot be told
  from the trader's, so it has only its age (C5), and no guarantee within its 3 s.
- Ties can hold a market for about a tenth of the time without sheltering it, and the first tie of a siege is not waited for.
- A waiter holds nothing, so a later and smaller claim may take free size before it.
