# One escrow for an offer and its replacement

## The problem

A book ends the old offer and runs the new order in one step (D12). Until then the old one can trade, and each lot of that leaves less escrow to pass on. The new order must be funded whatever was picked, or a trader could make picks fail and put a market down.

## What is set aside

Nothing is locked at entry. As in format 6, funds are *promised* from the free balance, and the receipt comes when the order is placed. So the records keep their order, and clients read them as before.

Most edits need nothing for further picks. One at `FullSize`, or a bid that grows and moves down, needs more for each.

| Option | Verdict |
|---|---|
| Only what it needs now, as the design has it | One lot traded during the wait would leave a rich maker's `FullSize` edit unplaced, as `insufficient_funds`. |
| All that the worst case needs, if it is free | A maker's first edits would take all its free balance, and the rest would wait a round trip. |
| Place it again as a new order if the book finds it short | Two more commits, and no instant exchange would give those trades. |
| **The worst case, while the owner's promises are under half its free balance** | Chosen. `most_picked` states what that covers. |

These were reasoned, and only the last was built. Sums are in millionths of an atom, so that fees do not round and the need is linear in the picks. With a fee, that can ask for one atom more than format 6 did.

The old offer keeps its bond while a fill holds it, so a second bond counts as a need of any pick.

## Other decisions

- **An edit of a bid while the keeper is away** ends the old offer, and places the new one as an unsent order. The design had it cancel. It is the path of an edit into another market, and its entry says what it has counted. An edit that was already sent is still cancelled (D18).
- **A maker that moves both quotes past its spread** would always have met its own old ask, since the bid's edit has no fence. So an edit waits for earlier ends of its owner's offers in its way.
- **A reduction that overtakes an edit** shrinks the size in its entry. If that leaves nothing, it is answered as a cancel. At first it was refused, though it had changed the outcome; the instant judge found that.
- **A reduction behind an order** no longer stops it between two fills. The book runs each order whole.

## What it costs

An edit counts picks, and does not grow if their fill fails. A stranger's failing sweep could shrink it, or leave nothing to place. Format 6 waited for such a fill. So an edit now waits for the sweeps that have picked its old offer ([944](944-sweeps-on-one-book.md)).
