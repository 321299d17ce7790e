# What retired keys can sign

## The problem

A header carries its handovers, so it verified against the genesis file alone. That was meant as a feature, and it
also meant that an old epoch never lost its power. With all four members replaced and the account paid out, the
retired peers were started from old disks. A client that had seen the new epoch took their balance and their
payments, and `verify` printed "verified". Peers adopted any longer chain of handovers, and forgot all at a restart.

## Which headers count

| Rule | Verdict |
|---|---|
| Only the newest epoch | The starting design. Every answer and stream message on its way at a handover would be dropped, and each saved certificate would need the network after one change of address. Not built. |
| Two of the three signers still hold their seats | Chosen. With one faulty member, one of those two is honest, and signed it while the epoch ran. One handover can never break it. |

On 12 real peers at 1,500 actions a second, in a debug build on a shared machine, four members of two groups were
replaced in one 30 s run. All 47,840 actions were answered and the audit passed. Offers' p99 was 121 ms and the longest
wait 217 ms, against 81 and 159 in a run with no handover. Those are single runs.

## Proving that an old header is history

The starting design had a handover fix its epoch's last height and a root over its headers. None of these was built:

- The last height alone misses the reported case. Peers that start from old disks go on from a height inside
  their epoch.
- A root needs an index over every header to serve a proof, and a second mechanism for epochs that ended before it.
- Walking `previous` forward to a trusted header grows with the history.
- Members could sign the old header again, but then each client needs a new kind of answer.

Instead it is an ordinary certified read. Each member looks in its own history and orders the digest, and two that
agree decide. Block authorship already says who spoke, so there is no new signature, and released history needs no
sealing. The price is that the check needs the network and unpruned history, where a root would have let a proof be
saved beside the certificate.

## Asking the other groups

A new client cannot know that its keys are stale, so it first asks other groups what they have pinned.

- The first version sent nothing until they had replied. That cost a round trip at each start, and failed the test of
  one bad broker in four: at 400 ms of latency the p99 was 426 where 406 is allowed, and the longest wait 861. Now
  calls go out at once and only their answers wait.
- We guessed that ordinary failover would carry the question past retired brokers. On real peers it did not: a client
  that named all four retired peers as brokers went round those four for its 2 s, and then printed the false balance of
  0.59. Now it dials a member of a silent group itself every 200 ms.
- The replies at first taught the client its timeouts and the groups' times. That changed how a cold client behaves in
  two tests, and a time from signers who may prove retired is not to be trusted. Now they teach neither.

## The lock

The roster file was guarded by a lock on its directory. `replay` and `dev` hold that same lock while they run, so the
first approval under load hung for 85 s, until the replay ended. No test had a handover in such a directory. The lock
is now a file of its own.

## The simulator

`sim --only succession` replaces all four members among restarts, then lets the retired keys answer at the old
addresses and through one lying member. 800 seeds pass. Of 40 seeds, the four planted bugs fail 19 (follow a longer
rival), 23 (believe retired keys), 13 (a ledger hears them) and 40 (ask no other group).
