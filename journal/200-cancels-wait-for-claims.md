# Cancels wait for claims

**Problem.** A member of the maker's group saw a claim, and put a cancel in a round that the claim's other member had already signed. It won 2 to 8% of 4,000 races.

| Option, reasoned unless it has a number | Verdict |
|---|---|
| Wait after admission, as a [market's delay](136-a-delay-for-cancels.md) does | Each cancel would pay for a place in its owner's line, on the hottest member. |
| Run after the next commit, whatever that holds | Pacing keeps an honest member's claim out of its vote, and the liar can force that round to commit with a read. |
| Claims ride in every vote | A busy group would have two headers for each wave. |
| Wait a fixed time | It must exceed the gap between waves, so a quiet group waits a whole gap and a busy one often two. |
| **Hold the whole request, and let a vote say that it has left inputs behind** | Chosen. With no such word the group runs one more round at once. With one, the request waits for the wave that is coming anyway. |

The request runs before any newer one, so its ids cannot be used to void it. A liar can make cancels wait 50 ms by always saying that it has more.
The price: a request with a cancel in it waits whole, and so do its owner's later plain requests. A maker's crossing quote can therefore be a wave late.

[The manual](../docs/fairness.md#how-this-is-tested) has the results. The rule also cut the tip-off's wins from 71% to 16%, but did not close it. So founding gives each market a delay.

## What went wrong

- A commit that held only the word "more" counted as large, and was kept for a job that never came. Every simulated group with a small threshold stalled.
- **The first results meant nothing.** The liars signed with no stamp, so once those were refused no liar's order ran, and every row was perfect. The sign was a tip-off that won 0 of 400. A race now fails on such a refusal.
- With stamps the victim seemed to lose 40%, even under a delay. The liar's cancel-all had stopped its own next offer, whose client had not heard of it. That client now hears first.
- A member that dropped a seal could pass on the answer to the second copy, and so get the route back. A taker's answer no longer does that. This was found by reading, and its gain was not measured alone.
