# No claim passes an older order of its side

**Problem.** A claim waited for a cross for at most half the market's delay, and then passed it. It also passed an order between two of its fills, a cross whose price a partition had lost, and an offer that a doomed fill held.
The timers were there because a longer wait gave makers a last look. Now the ends of offers wait behind the line, so the claim can wait as long as it must (C1, C11, M6).

## What a claim waits for

| Question | Chosen | Not chosen |
|---|---|---|
| Which orders are older than a claim? | The worst best price that its group has told since it came, as older orders only leave. | The latest price: new orders at that price would keep it waiting for good. |
| How does it carry its half's price? | A `Ladder` message ahead of it, left out if the last is still true. It replaces `tell_first`. | A field of the Open, which certificates hash and four decoders read. |
| What of offers that a fill hides from that price? | The maker group counts the rest of each offer that it answered short, until its home has spoken. After an abort it asks. | The home checks each grant and gives up a wrong one. That is exact, but the engine is Ready before the ledger sees the grant, and the retry would come after cancels. |
| How long is a place kept? | Until the next claim, or the answer to a question asked after the fill's end. | An acknowledgement: it counts even when earlier messages were lost. |
| How wide is a match? | 64 offers, and 1,024 after one that used up 64. | By the size at the best price, which says nothing of a cross over many prices. |
| Who is refused at the deadline? | The whole line, after 2.5 s. | Only the first. Each refused gtc rests across the book, and those behind it would wait for its match until their own deadlines (reasoned). |

It deletes both timers, `tell_first`, the engine's `is_held_up`, the line of each trader's iocs, and a trader's share of a commit for gtcs and iocs.
A line that waits for a message no longer makes its group commit without a pause.

## Wrong guesses

The figures are from `load` in `crates/market`, as in [241](241-offers-that-claim.md), with 60 assets at 40,000 a second and times five times as long. Format 4 had a taker's p99 of 780 ms there.

| First built | What happened | Now |
|---|---|---|
| One match at a time, opened at the commit's end | A claim waited through three matches in turn. p99 1,313 ms. | Matches overlap, and one opens as soon as a claim meets a cross: 1,184 ms. With 241's rule of clocks, 857 ms. |
| A match for the first claim's price only | One round trip for each price: 964 ms. | It has all that cross. |
| A match cut to 16 offers in a busy commit, and given up after 250 ms if any offer expired | Wide matches never ended on slow links. | Whole reach, and 1 s: 786 ms with the row above. |
| A gtc that crosses only a rest comes to rest | 220 matches in place of about 90. | It claims. |
| A sweep dies if it would take from a claim that waits for ties | Two tests of C7 failed: rival sweeps starved. | It passes, as before. |

## The judge

`tests/ledger/passing.rs` checks M6 and M7 in the random runs, from records alone. On format 4's ledger it fails within the usual 14 seeds.
On the first build of this change it failed 11 of 200, by three causes that no scripted test had shown:

- A claim passed one that waited for ties (C7), and waiters that came back to the line went to its end.
- A match was given up on its way, so the ledger never saw it and counted no rest.
- A group that paid for another home's sweep told no price.

## What is left

- A match never waits, so an order that came to rest across the book unawares can trade ahead of a claim in line. Serving only a match's older offers could close a ring with M7.
- One trader with two keys can hold up a side of a market, by resting and taking over 1,024 offers a round trip.
- The auditor checks only that no free offer is passed. It would need each claim's arrival to check M6.
