# A lease for ledgers

## The problem

Entry 251 protected clients. A ledger that was cut off across two handovers still applied streams from the retired keys (`bugs/ledger-has-no-lease`).

## Options

| Option | Verdict |
|---|---|
| Each acknowledgement of a group renews the lease on it | Free for busy pairs. But a lease that has ended still needs the others' word, and a fork would renew itself. |
| Groups compare one digest of all their pins | The smallest message. But one over-faulted group could hand two rival lineages to two halves of the network, and so stop all trade. |
| An answer lists the pins, and each group has its own lease | Chosen. Such a group then loses only its own. |
| With no lease, only refuse new fills | Forged messages would still take the stream's numbers, and acknowledge what never arrived. |

The question has no number, because an answer in stream order would wait behind messages that cannot be believed without it. Such a message takes one route and has no backup, so a liar could drop it.
A repeated question, and its answer, therefore go by all four.

Dropping a stream would strand the fills under way with that group, on the small side, where no panel is in reach. So the group counts as out of reach for the lease's last 30 s.
That was not enough, because two groups' leases can end minutes apart (`bugs/lease-strands-a-fill`). The one whose lease is ending now warns the other with each repeat.
A numbered notice would go only once, but needs a second to take it back. A warning lapses by itself after 2 s. Its price is that an idle group near or past its lease's end commits every 0.4 s.

I first set no timer, so that a quiet network would stay silent. A taker that came after 13 quiet minutes then waited 174 ms for 54, in simulated time. With the timer it waits no longer.

## What it costs

- A taker: nothing. Each stream input is scanned for unnumbered records.
- A group of 60: 32 questions and as many answers every 262 s, so at most about 0.25 commits a second. An answer has 36 bytes for each group that has had a handover. These are counted from the rule, and not measured.
- Networks of up to three groups: nothing.
- The small side of a partition stops trading within itself after 8 to 13 minutes. Its clients' leases end then too.

## What is left

A ledger's first lease is not asked for, since every network would otherwise start with a wait. A group that first starts, or upgrades, while it is cut off and behind by two handovers is unprotected for that lease.
A fill that is in doubt at the lease's end stays so until the group is confirmed again.
