# A link that loses packets is slow to get its courier

**Fixed.** Testers found both cases on real peers.

| Script | How it showed | Cause |
|---|---|---|
| `group7-healed-lossy-link-stops-the-group` | At 5% of loss, with one member down, a busy group was silent for 10 to 40 s after a cut of 4 s had healed. | A new link started on plain TCP, and members at once sent megabytes of blocks. The mark went behind those, and the other end read no datagram before the mark. |
| `outside7-port-keeping-nat-leaves-links-on-tcp` | Behind a Linux NAT that keeps ports, a quarter to a half of the lossy links stayed on TCP for minutes. | If the listener's datagram came first, the dialler's host tracked it as a flow to itself, and gave the dialler another port. Each later try kept both entries alive. |

**The fixes.** A link of 5 ms or more is marked before its first frame, and any link at its first loss. A marked end gives the kernel little beyond TCP's window, so datagrams can take over the rest. And the listener sends no datagram until the dialler has.

The first script [was seen to pass](../1740-a-link-chooses-its-way.md#the-scripts) only at half of its rate. At the full rate the machine was too busy for its control too.

**What it costs.** For its first 10 s a far link copies its bytes once more, holds a UDP socket, and sends a datagram or two each way. A listener behind such a NAT must have UDP forwarded to it.

**Tests,** in `courier`: `megabytes_that_wait_for_a_new_lossy_link_do_not_crawl_through_tcp` and `the_listener_sends_no_datagram_before_the_dialler_has`.
