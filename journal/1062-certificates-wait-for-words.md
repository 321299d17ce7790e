# Certificates wait for their words

**Problem.** Between sites each stream comes as three words, and then as two certificates. Each certificate cost a frame, a proof, up to three signatures and a decoding, and was then dropped. One in five was not dropped: its words were on their way, but not yet in the member's own view, so it was ordered as well.

A certificate needs the same three signatures as the words, and a hop more. So with no fault it is never the first.

| Option | Verdict |
|---|---|
| Send it only if no acknowledgement comes | That is known six rounds later. |
| The receiver leases "words are enough", and asks when they fail | It saves the bytes too. But it needs a new message that format 6 must not get, for about a quarter more gain (reasoned). Not built. |
| **It waits unchecked at the receiver, and rides with the next words** | Chosen. No message changes, and a doubt at either end restores the old way. |

With 40 peers at 2,500 actions a second, urgent certificates that were ordered fell from 232 a second to 1 and 19, and bytes sent from 12.1 MB to 11.0. [1061](1061-vote-first.md) has the times.

## What went wrong

- **Words fail far more on real hosts than we had thought.** On 40 machines 1% of certificates waited in vain, mostly beside a slow member. A doubt then lasted 10 s from each failure that cost something. It now lasts until 10 s have had no failure at all, so such a pair never waits.
- **Riding slowed uneven sites.** In the simulator a taker's median went from 238 to 258 ms, since words seldom join there. A sender cannot see that, so it goes by the words that it gets from that partner. The test passes again.
- **Words stopped at the peak.** They stop for a group whose replies take 600 ms, and exchanges with the hub took 510 to 640. Two ordered certificates then cost it more than the words had. The limit is now 15 round trips.
- A member with no slot is late with the records, so the next one brings them too.

Those last changes were not timed apart.

## Cost

The first lost word after ten clean seconds costs up to four rounds, in place of one. In the simulator, with one faulty member in each group, a taker's p99 over the first 6 s was:

| ms | Pause | Kill | Cut off | Censor | Delay | Forge | Equivocate |
|---|---|---|---|---|---|---|---|
| Before | 710 | 519 | 694 | 928 | 780 | 724 | 693 |
| After | 728 | 531 | 722 | 911 | 776 | 720 | 704 |

A forged certificate that waits is dropped without a ban on its sender.

## Pings

Finding a group's nearest member took four pings in the first 11 s, even if the first had found one at the same site. Upkeep was 7 to 14% of all frames in a short run. One good answer now ends the search.
