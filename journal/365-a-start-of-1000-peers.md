# A start of 1,000 peers

## The problem

1,000 peers were not ready after two minutes, and 240 ended with 6.3 times the connections that their routes need. Two loops each answered slowness with more dials:

- A member whose clock was unjudged asked eight new peers every 100 ms. That made about 9,000 of 13,500 links.
- A broker asked for each missing group's locks every 50 ms or more, and moved to the next route after four tries. That dialled the second and third routes.

## Choices

| Question | Options | Choice |
|---|---|---|
| When to ask more witnesses | A slower timer; as the last ones answer or fail | The second, or after 1 s. A slower timer would also slow a member whose neighbours are down. |
| A first witness that refuses the connection | Go on at once; give it the second | The latter. It is most likely starting too. |
| Hang up on witnesses | | Not built. Frames of a read or a fetch could be lost with the link. |
| How locks reach brokers | Polls; sent unasked along the usual routes and on each new link | Unasked. That also opens those routes, so the message that did so is gone. A poll every 2 s remains, of peers that are connected anyway. |
| A broker's sealer for each group | At the start; at first use | At first use. It was 5% of a start. |
| The TLS library's first random number | Its default; the kernel's and the processor's | The latter, by `.cargo/config.toml`. The default first times the processor's jitter. 40 peers start with 1.3 s of processor time, and not 2.3. |

## Result

One 32-core machine, one run each, before the last row above. The floor for a link is one handshake, about 1 ms.

| Assets | Ready after | Processor time | Links over those needed | Memory of a peer |
|---|---|---|---|---|
| 60 | 1.6 s | 25 s | 1.53 | 41 MB |
| 250 | 9.4 s | 244 s | 1.21 | 42 MB |

The rest are four witnesses for each member, and each market's other two routes. So a small network has more than twice the need: 2.5 times with 15 assets.
240 peers on four busy cores had 2.2 times, since their first witnesses took over a second.

## What grows with the groups

| Assets and peers | Actions a second | Taker, ms | A peer's processor time, ms a second: median; mean; most |
|---|---|---|---|
| 60 and 240 | 480 | 23 / 41 | 10; 17; 183 |
| 250 and 1,000 | 480 | 22 / 40 | 3; 6; 275 |
| 60 and 240 | 2,000 | 25 / 46 | 28; 41; 396 |
| 250 and 1,000 | 2,000 | 32 / 71 | 10; 17; 488 |

At the lower load the wait is the same. At the higher it grew by a third, and its p99 by half. Those 1,000 peers kept 17 of the machine's cores busy, and the 240 kept 10; we did not show that this is the cause.
With the same load for each group, as in the first and last rows, a peer costs the same. A hub's member costs 1.2 to 1.5 times as much at one load, since its frames are spread over more links.
In the last row peers were found down 223 times with no fault, against none in the first. That was not traced.

With 1.2 million accounts a start costs a replay's peer 0.2 s, nearly half of it in reading every asset's opening balances. That is about a tenth of the processor time that a 20 s replay at the peak reports.
