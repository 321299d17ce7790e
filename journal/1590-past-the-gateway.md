# Past the gateway

**The problem.** [Gateways](04-routes-between-groups.md) were chosen before accounts were private, to spare the hub its brokers' connections. But a gateway is another firm, and [it saw every order and answer](bugs/gateway-sees-private-orders.md) that it carried.

## Options

| Option | Verdict |
|---|---|
| **Brokers dial members, for every input** | Chosen. Members have always taken inputs from any peer, so it needs no new message, and works with a group of format 7. |
| A tunnel: the gateway carries bytes that only the broker and the member can read | Not built. It keeps the old links and frames. It needs a key for each pair, with nonces that outlast restarts and handovers, a way to charge a flood that the gateway cannot read, and the chosen way as well for groups of format 7. The gateway still sees each order's time and size beside the public tape. |
| Seal every request | Answers would still name the account, and each quote would cost the hub an opening. |
| Only requests go straight, and public reads by the gateway | One route would be two paths, and an answer by one would vouch for the other. A read of an order's fate would also show whose customer has it. |

Public feeds still come through the gateway. They are the one thing that a group's four brokers can share.

## What it costs the hub

The simulator ran 60 private groups, with the hub on four fifths of the orders and brokers drawn at random. Half the actions were offers, a third cancels, and a sixth takes. The counts are for one second, one seed each, and for one of the hub's three working members. A frame is at least one packet.

| Layout, actions a second | Way | Links | Frames in | Frames out | kB in | kB out | All peers' links | All frames | Takers' p50 / p99, ms |
|---|---|---|---|---|---|---|---|---|---|
| Three sites, 4,000 | Gateway | 62 | 1,909 | 1,642 | 1,845 | 2,960 | 3,222 | 38,202 | 356 / 413 |
| | Straight | 81 | 2,026 | 1,801 | 1,851 | 2,983 | 3,118 | 36,275 | 355 / 411 |
| Three sites, 20,000 | Gateway | 62 | 3,982 | 2,618 | 5,460 | 9,012 | 6,095 | 83,742 | 355 / 410 |
| | Straight | 81 | 4,049 | 2,922 | 5,446 | 9,159 | 7,371 | 79,509 | 355 / 412 |
| One room, 4,000 | Gateway | 42 | 3,077 | 3,320 | 2,062 | 3,377 | 1,834 | 102,480 | 19 / 43 |
| | Straight | 106 | 3,268 | 3,560 | 2,064 | 3,381 | 2,884 | 100,886 | 19 / 31 |
| One room, 10,000 | Gateway | 42 | 4,612 | 5,020 | 4,352 | 7,483 | 2,204 | 167,600 | 21 / 30 |
| | Straight | 116 | 4,733 | 5,424 | 4,352 | 7,528 | 5,330 | 165,796 | 20 / 29 |

So the hub handles 5 to 8% more frames, and up to 2% more bytes out. That is all that a tunnel could win back, besides the links. The whole network sends fewer frames, since a hop has gone.

We had expected up to four times the frames in one room. At these rates a gateway seldom has two brokers' orders for one frame. Between sites three of a group's four brokers went straight already, so only the spare's way has changed.

**Not measured.** One room at 20,000 passed the simulator's limit on events, both ways. The simulator has no cost for a handshake's arithmetic or for the bare acknowledgements of a quiet link, and entry 04 saw a much worse tail from a like change, on loaded hosts. So the question for many machines is the hub's time in the kernel, and the first seconds after a start or a failover, when the links are made.

## Failing over

A gateway used to find a dead member for its whole group. Each broker now pings the members that it uses. These are takers' p99s in ms, from the drill with a faulty member in each of six groups, made private. Both ways keep within that drill's limits.

| Hop | Way | No fault | Pause | Kill | Cut off | Censor | Delay | Forge |
|---|---|---|---|---|---|---|---|---|
| 3 ms | Gateway | 127 | 172 | 131 | 172 | 207 | 169 | 149 |
| | Straight | 121 | 159 | 127 | 161 | 159 | 168 | 153 |
| 40 ms | Gateway | 743 | 1,241 | 927 | 1,185 | 1,471 | 1,371 | 1,096 |
| | Straight | 675 | 1,288 | 855 | 1,289 | 1,353 | 1,163 | 1,080 |

A broker that moves from one member to another can have an account's stream from both for 12 s. Followers drop the repeats by their numbers.

## Left over

Test networks with public accounts still send by gateways, and so do most drills. Once no broker of format 7 is left, requests could go straight everywhere, and the gateway's part in them could be deleted.

`trials/fan-in.patch` has the counts. Its test `fan_in` takes `RATE` and `SITES`, `GATEWAY=1` brings back the old way, and `PRIVATE=1` makes the drills private.
