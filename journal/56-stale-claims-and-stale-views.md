# Stale claims and stale views

## Stale claims

The aim: ten claims on dead offers for each live order raise the live p99 by under 25%.

| Method | Taker p99 alone | Among stale claims |
|---|---|---|
| Simulated time, no cost for CPU: 3 groups, 300 takers (`crates/peer/tests/peers/stale.rs`) | 36 ms | 43 ms, +19% |
| 16 real peers, `gen:assets=4,traders=20000,rate=1000,fills=225,resting=10000,seconds=15`, one run each on a shared 32-core machine whose load average rose from about 70 to 120 | 57 ms | 189 ms |

So a stale claim holds nothing that a live order needs, but the aim is not shown met on real processes. The second
row is confounded by the machine: two runs just after it, with no stale claims and nearly the same work as each
other, had 482 and 281 ms. In that row the peers' CPU went from 38.5 to 58.7 s for 88,050 stale claims: about
230 µs each, summed over all peers. Where CPU is the limit, ten times the requests cannot be nearly free, since each
is signed, ordered and answered with a certificate.

Options as we saw them then. [The first](58-refusing-stale-claims-early.md) was built later, with a proof.

- **The broker refuses**, as first designed. The client would have only the broker's word, and would ask the next
  one. The ledger's `is_gone`, written for this, was removed.
- **Lower urgency.** Only the offer's group knows that the offer is dead, so only one commit of the three could be
  put off, and the work would be the same.
- **The paying group remembers dead offers** and refuses in one commit. The trace claims each dead offer about 17
  times, so this would spare most of the fills. But `offer_gone` is also the answer for an offer that has yet to
  arrive, or that is in another market. It needs a final kind of refusal, more ledger state and a rule in the
  auditor. It is the one to try next.

## Stale views

`replay --follow` times each delta from its group's time to its verification. On the same crowded machine, 16
peers at 4,000 actions a second with three markets followed gave p50 32 ms and p99 114 ms, and missed none of 1,406
deltas. A change can wait up to 100 ms more for its delta. The peers' CPU was 26.1 s, against 27.0 s with nothing
followed, so the cost was below the noise.

With a stale-book liar as member, gateway or broker, on real processes, a watch on a quiet market was whole again
after 2.4, 2.4 and 2.6 s, with no delta lost. That is the 2 s between its checks and the 0.5 s of grace.
