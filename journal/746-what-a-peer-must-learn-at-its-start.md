# What a peer must learn at its start

## Its members

A peer with no disk and no roster file [took the first handovers that it met](bugs/ops-damaged-roster-stops-peer.md). Only the last option was built.

| Option | Verdict |
|---|---|
| Ask all three mates | Two retired keys and a liar are three mates. |
| Take the first, and change over when other groups show a rival | Meanwhile it signs for a fork. A fork with no handover has no rival at all. |
| Get a client's lease first | That needs certified reads, so a new network's groups would wait for each other. |
| Ask before opening the port | The same wait. |
| A peer's message that ends its list of handovers | Format 5 sends none, and shares the wire. |
| **Answer clients, link with no peer, and ask for statuses** | Chosen. A peer that waits answers these too, and so does format 5. |

Two members of a group would not do: one may lie, and one may have missed the pin. It takes three.
The peer then writes a roster file, even an empty one, so that a later loss of the data alone needs no other group.

**Cost.** No group of a new network starts before over half of them run. A host that has lost both files waits on the small side of a partition, until it is given a roster file.

## The time

A group that started 10 minutes after its last commit [took no cancels](bugs/cut-off-restart-takes-no-cancels.md) until another confirmed its clocks. A group that runs on has no such doubt, since it measures time by a clock that nobody sets.
That clock outlasts a restart. So a peer saves when its machine booted, by the time that it believes, under a hash with the boot's id. If that still holds, it goes on as if it had never stopped.

The file is written only when that time moves by half a second. It needs no sync, since a power cut voids it.
