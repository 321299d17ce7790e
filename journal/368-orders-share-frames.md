# Orders share frames when the network is congested

**Problem.** On 40 machines about 40,000 of the hottest member's 63,000 reads were single requests, by subtraction. Each then waited 26 ms for a wave. Their number grows with the load, just when the hub has least time.

| Option | Result |
|---|---|
| Always rest | [Deleted before](280-no-waits-on-a-fills-path.md): it costs a calm network time, and gains it nothing. |
| The member says when its next wave starts | It costs no wait, but a hub knows that only half a gap ahead. By arithmetic it saves a fifth of the frames. Not built. |
| **Rest for a third of what the beat is over 20 ms** | Chosen. That is nothing in a calm network, and 20 ms at the longest beat. |

Only the hop to another group rests, and a fill's steps never do.

**By itself**, with 4 assets at 4,000 a second and a beat of 80 ms, the hottest members made 0.85, 0.84 and 0.87 as many reads, and all peers 0.90 as many writes. Processor time was 0.98 to 1.00, with free packets.
A taker's median was 170, 198 and 252 ms, against 171, 177 and 257. By arithmetic the mean cost is 4 ms at a beat of 50, and 9 at 80.
