# Groups join by the founders' streams

**Problem.** A new asset needs a new group. With no global order, its number and symbol must still mean one thing everywhere.

| Option | Verdict |
|---|---|
| Found with spare groups | No help to a network that exists. |
| Gather a quorum's signed approvals into one file, gossip it, and have each group order it | Not built. It needs a gatherer, gossip and a new greeting. Its signers retire, so a late reader must either accept retired keys or be unable to learn it. |
| Each founder tells its approval on its ordinary streams, and each ledger counts | Chosen. Streams already survive cuts, handovers and upgrades, and already shut out retired keys. The rule is 100 lines. |

With n founders, one admission costs n(n - 1) messages, and n more for each newcomer that must be told. Nothing is added to a fill's messages or commits.

**The trap.** Whether a block is void must be a fact. A member that had admitted a group would accept its headers in a block, while a mate one commit behind would
find them forged, and the two would part. So a block's check leaves a newcomer's signatures out, and the ledger checks them. Each member then checks each such header on the
ledger's thread, where a founder's header is shared out among the members. That cost was not timed. A member that orders a forgery has no more checked in that commit.

**Clients.** One founder's word would let one over-faulted group invent an asset. Ending the client's lease on each discovery would stall its trading in a partition.
So it asks all founders and believes over half, whose answers also carry the newcomer's handovers.

**One type.** `Genesis` learns in place, so the sixty files that hold one kept their signatures. A ledger, a peer and each replay of the auditor take a copy of their own.

**Not done.** The outside checker has none of these actions, since its model indexes markets and groups by the genesis file. The simulator has them. The checker has since got those of markets (journal 394), but no asset joins in it.
