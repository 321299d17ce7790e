# The audit fails some honest histories of format 7

**Open.** Three scripts found it. It cannot happen in format 8, where [no order goes past its owner's offer](../1511-a-self-trade-ends-the-newer-order.md).

**How it shows.** The audit fails from that commit on, though the group kept its rules.

| Script | What the history holds | State |
|---|---|---|
| `book7-audit-fails-fok-at-its-limits` | A fok that meets an own offer just at a limit of its plan | Fixed: the audit now plans as that book did. |
| `book7-audit-fails-order-past-many-own-offers` | An order that passes over 1,024 own offers, and takes one that is aside | Open |
| `book7-audit-fails-sweep-beside-a-waiting-one` | A sweep that passes its own ask, beside a waiting sweep | Open |

**Cause.** `audit/src/book/format_7` is a second copy of that format's book, and counts differently at these limits.

**Test.** None. The scripts show it if release 0.7.0 runs the peers, and this program the audit.
