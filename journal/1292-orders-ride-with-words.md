# Orders ride with words

**Not in the program.** [The patch](trials/hub-machine/orders-ride.patch) fails the simulator's drill of sites at uneven distances: a median of 246 ms, or 244 from a beat of 60 ms, where the limit is 240. The drill passes with the rule off. By reading, distance alone lengthens the beat there, so the rule needs a sign of load that is not the beat.

**Problem.** Between sites each partner sends a hub's member a frame of words in nearly every round. [Over half of what that member reads](1290-a-hubs-machine.md) is requests on the same links, in frames of their own. [An order rests](368-orders-share-frames.md) for 7 ms at a beat of 42, and a quote for 42, which is just short of a round of 46.

**The trial.** From a beat of 40 ms, both rest for two thirds of a round trip after the link's last frame. On a busy link that means the next word. A quiet link sends at once, as before.

Twelve peers at three sites, at 1,500 actions a second, with the beat held at 42 to 55 ms. Three alternating pairs on a busy machine with free packets, so only the counts and the route are sure:

| | Without | With |
|---|---|---|
| Frames a second for requests | 497, 530, 483 | 219, 217, 219 |
| All frames | 1,574, 1,661, 1,570 | 1,373, 1,360, 1,317 |
| A median taker's way to its group, ms | 18, 17, 21 | 33, 32, 34 |
| Its whole wait | 503, 485, 505 | 488, 498, 521 |

## On the 40 machines

At the peak, with busy hosts. A taker's p50 / p99 in ms, the share of takers refused, and in brackets the cores that the hub's worst host took:

| | First pair | Second pair |
|---|---|---|
| Without | 1,704 / 15,450, 34% (0.26) | 1,104 / 15,434, 19% (0.58) |
| With | 729 / 1,391, none (0.07) | 1,294 / 6,177, 10% (0.52) |
| `84e64642` | 1,765 / 15,434, 26% (0.39) | 1,667 / 15,466, 39% (0.16) |
| That with `tempo.lazy_gap_percent=200` | 650 / 1,010, none (0.08) | 1,223 / 3,981, 5% (0.13) |

Longer rests refused fewer takers in all four pairs, **but the hosts favoured them in all four, so the gain is not proved.** Against an earlier run that held without it, frames for requests fell by 9% and the hub's reads by 10%. We had expected a third. Most links have few requests, and the beat may often be under 40 ms.
The longer lazy gap was not run in the simulator.

**An earlier run that seemed to prove it.** With that lazy gap, a taker on the 40 machines waited 558 / 878 ms against 724 / 1,206. But frames for requests fell by only 7%, and the hub's reads rose. Its hosts took 0.02 of a core against 0.09, and its ledger, which the setting does not touch, ran for 19% less. So we put that down to the hosts.

| Other way | Why not, reasoned |
|---|---|
| Send when the hub's word arrives, just before its next block | That is 20 ms early, which costs as much. |
| Only true takers hurry | A broker cannot read a seal, and a client does not know whether its order will cross. |
