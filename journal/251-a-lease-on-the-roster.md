# A lease on the roster

## The problem

Two retired keys and a liar are three signers. A client believed them if it heard only groups that had missed both handovers, or if it went by a roster of up to a day (entry 181, `bugs/panel-kb2-seats-approved-together`).
Those entries found no fix, because they let handovers come at any pace.

## The rule

A group gives a second seat a new key only a gap after over half of the other groups have pinned its last. A client believes answers only within seven eighths of a gap from asking over half of all groups.

Take any group G, and a client that asked at time t. Its repliers other than G, and the groups that pinned G's handover, number more than the other groups, so one is in both. If that one did not show the handover,
it pinned it after t. G's next seat then changes hands after t and a gap. Until then the client lacks the keys of one seat at most.

## Options

| Option | Cost | Verdict |
|---|---|---|
| Groups compare pins with each other, and tell a client when they last did | 59 messages from each group in each period, on a quiet network too, and a new reading. The client trusts one group's clock. | Not built |
| Brokers keep dated answers of all groups | A new message in three clients, and the client trusts its own date | Not built |
| The client asks over half of the groups itself | 36 reads for 5, at a cold start in a network of 60 | Chosen. It needs no new format, and measures only spans of time. |
| Any fresh answer of G renews the lease on G | Nothing, and a client could work on the small side of a partition for good | Rejected. A liar and one retired key can lead an unaware member on a fork (entry 252), which would then renew itself for ever. |

**The gap is 15 minutes.** It is both the longest wait for a second replacement and, less the renewal, the partition that a client outlasts on the small side: 8 to 13 minutes. An hour would leave a group with a failed member for too long.
A first replacement never waits. Nor does a second one of the same seat, or a change of address, since neither puts two retired keys in one epoch.

**The quorums.** Pins needed half of the other groups, and now over half. With half, a network of three would have needed all three to confirm a roster.

**The setting** is `timings.handover_gap_ms`. It is hashed only if stated, so old networks keep their ids and get the usual gap. In its natural place in the encoding it could have been confused with
the opening's hash, so it goes last, behind a byte that no list of delays can start with. A gap of 0 is for trials, and `dev` states it.

**The HTTP API** took its own peer's word, and so had the same fault. It now keeps a lease in its peer's roster file. It renews that even while idle, since otherwise a broker that had not been called for a while would refuse everything as soon as it was cut off.

**A cancel needs no lease.** My first version could not sign one without the group's time, which only a believed answer gives. On real peers, all three of the command line, Python and `/v1/prepare` then left
the offer open. Whatever only takes something back is now dated by the signer's own clock, and its trader is told that it may have run.

## What it costs

| With 60 groups | Before | Now |
|---|---|---|
| Reads at a start with no roster, and replies waited for | 5 and 3 | 36 and 31 |
| At a start with a young roster | 5 and 3 | None in Rust. Python asks 5, for their clocks. |
| A client at work, each minute | 5 | 8 (`client/tests/lease.rs`), and it never waits |
| An idle broker with HTTP, each minute | 0 | 11. With 240 such brokers, each group makes up to 0.7 commits a second for them. |
| Bytes or hashes in a commit or a certificate | | None |

In simulated time on one machine, a survey of 60 groups took 20 ms. A new client on the small side of a partition gets no answer, where two groups were enough.

## What is left

- **A client with no lease has to start somewhere.** Suppose that retired keys answer for G, and for each group that it hears and that had pinned G's handovers. It then gets the same bytes as in a world with no
  handovers, in which the other groups are down. Asking for more groups only moves the bound, and if all groups' old keys answer, nothing helps.
- **One unheard handover.** A lease allows it, so that a failed member is replaced at once. It deceives only together with a liar and a third member that is cut off too.
- Ledgers needed a lease too (entry 253).
