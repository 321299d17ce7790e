# A second handover that the others have not heard of

## The problem

Every handover waited until over half of the other groups had pinned the last. With one of three groups down, or in a partition, a newcomer that failed could not be replaced (`bugs/lease-three-groups-one-down-no-second-handover`).

## The first try was wrong

A lease needs only that new keys in two *seats* are a gap apart, and the gap already starts at the pins. So I deleted the wider bar, which was one line, and all tests passed.

A reader found a second use of it. A witness carries only its group's last handover, so a group that lacks two cannot check it. Once that group's lease is confirmed it takes such a witness for a forgery (P7).
That was sound only because over half of the groups were never two *epochs* behind. A group could now have aborted its leg of a certified sweep.

## Options

| Option | Verdict |
|---|---|
| Wait for ever on a witness that cannot be checked | An over-faulted home could again keep its sweep in doubt for good. |
| Choose no handover until the silent groups have been so for 2 s, and F6 refuses their fills | A pledge can be said again under later keys, and one answer to a probe ends F6 before the rest is applied. Safety would rest on timing. |
| Choose it only with no sweep open, and bar each silent group until it acknowledges the earlier handover | Chosen. No pledge then reaches a group that is two behind it. |

The choice also waits until each silent group is out of reach. That is not for safety. Otherwise two handovers in a row would refuse takers in a sound network, while the acknowledgements were on their way.

The bar has no row for an upgrade, since fills with a group start again only after its notice, which pins its handovers.
A group that joins meanwhile needs no bar. It judges only the pledges of groups with which it shares a market, and their listing of that market pins their epoch.

With each of the three conditions taken out in turn, a test failed. A bar one handover too low passed, so its test now tries the acknowledgement on each side of it.
