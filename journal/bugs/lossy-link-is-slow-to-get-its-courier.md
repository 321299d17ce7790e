# A link that loses packets is slow to get its courier

**Open.** Testers found both cases on real peers. No fix was tried.

| Script | How it showed | Cause, by reading |
|---|---|---|
| `group7-healed-lossy-link-stops-the-group` | At 5% of loss, with one member down, a busy group was silent for 10 to 40 s after a cut of 4 s had healed. | A new link starts on TCP, and members at once send megabytes of blocks. `begin_courier` puts the mark behind those, and the other end reads no datagram before the mark. |
| `outside7-port-keeping-nat-leaves-links-on-tcp` | Behind a Linux NAT that keeps ports, a quarter to a half of the lossy links stayed on TCP for minutes. | If the listener's datagram comes first, the dialler's host tracks it as a flow to itself, and gives the dialler another port. Each later try keeps both entries alive. |

**Test.** None. Both need the kernel's own TCP or NAT, and root to make it lose packets. Whether they show is chance.
