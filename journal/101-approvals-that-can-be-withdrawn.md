# Approvals that can be withdrawn

## The problem

With one member dead, three others approved a newcomer that was not running, and the group stopped for good. Of two
replacements at once, the first dropped the other's approvals, and a changed approval still counted.

## Why the ledger cannot simply refuse

The plain fix keeps the old approval, and has the ledger hold back or forget it. But an approval was a signature on the
replacement, and three of those are a handover wherever they are shown. A member that had seen a refused or withdrawn
set could show it to the other groups. Since they now pin the first lineage that they see, the group's true next
handover would be a rival, and the group would be cut off for ever. We saw this on paper, and did not build it.

So there are two steps. Operators sign consents, which are numbered, name no epoch, and mean nothing outside the
ledger. Peers sign the replacement, and only the one that the ledger has chosen. Naming no epoch is also what lets a
second replacement outlive the first.

## Knowing who runs

| Evidence | Verdict |
|---|---|
| Three of the members who stay have approved | An approval may be days old. |
| The command asks every peer, and refuses | The third approval can come from someone else, later. It is also only a check in a tool. |
| A roll call in the ledger | Chosen. The answer is an input, so its author is known and it needs no signature. |

The newcomer has no link to the group before it is seated, so it cannot answer the roll. The operator's command dials
it, and the consent says so. That lapses after 30 s, and approving again renews it.

Under load, three approvals and the handover took 0.36 to 0.47 s in four replacements, and the newcomer was ready 1.4 to
2.6 s later.

## A handover that is shown early

A liar needs only two honest signatures from blocks that are not yet ordered, and its own. Shown to its fellows, that
handover made them drop the outgoing member, and with the liar silent the epoch's last commit had no quorum. We found
this by reading, and it was as true of the release. A member now keeps that link until it has left the epoch itself.

## Bad approvals

A block of them cost 0.7 s, since the ledger checked each. Voiding the block needs the epoch's keys in the verifier,
whose verdict must not depend on the epoch. So a commit checks 8 from each author and ignores the rest. An honest member
checks a consent before it orders it, so strangers cannot use up its 8.
