# Two members that are rebuilt at new addresses never rejoin

**Fixed.**

**Found by** a stress test with three sites, one of which was lost.

**How it showed.** A group had two members at that site. They were rebuilt elsewhere with their keys, as the manual said. Every `member approve` said that the peer was catching up, and `status` only that too few members worked.

**Cause.** Each of the two dialled the members that stayed, but they sought each other at their old addresses. An empty disk recovers only from all three others. A new address is told by a handover, which needs a quorum, which needed them.

**Fix.** When `member approve` is given a seat's own key at another address, it first tells its operator's peer, over the admin socket. That peer then dials the two addresses by turns. `status` sees that both members' mates have links to them though neither answers, and says what to do. The manual also says that only four sites outlast the loss of one.

| Option | Verdict |
|---|---|
| Document `[addresses]` | It worked in 12 s, but needs edits and restarts that no other move does. |
| Mates pass on an address that a peer announces | Needs no operator. But a peer that listens on `0.0.0.0` does not know its address, and a liar could have the others dial any host. |
| A mate relays the frames | A second path for every message, for one rare case. |
| The approval tells the peer (chosen) | The manual's steps stay as they were, and a peer dials only what its own operator has approved. |

**Limit.** The peer forgets the address if it restarts before the handover, and must be told again.

**Test.** `two_members_that_are_rebuilt_at_new_addresses_rejoin_and_status_says_what_they_wait_for`.
