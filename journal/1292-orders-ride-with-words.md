# Orders ride with words

**Not in the program,** since it costs a wait and has yet to show that it saves a longer one. [The patch](trials/hub-machine/orders-ride.patch) has the code and its test.

**Problem.** Between sites each partner sends a hub's member a frame of words in nearly every round. [Over half of what that member reads](1290-a-hubs-machine.md) is requests on the same links, in frames of their own. [An order rests](368-orders-share-frames.md) for 7 ms at a beat of 42, and a quote for 42, which is just short of a round of 46.

**The trial.** From a beat of 40 ms, both rest for two thirds of a round trip after the link's last frame. On a busy link that means the next word. A quiet link sends at once, as before.

Twelve peers at three sites, at 1,500 actions a second, with the beat held at 42 to 55 ms. Three alternating pairs on a busy machine with free packets, so only the counts and the route are sure:

| | Without | With |
|---|---|---|
| Frames a second for requests | 497, 530, 483 | 219, 217, 219 |
| All frames | 1,574, 1,661, 1,570 | 1,373, 1,360, 1,317 |
| A median taker's way to its group, ms | 18, 17, 21 | 33, 32, 34 |
| Its whole wait | 503, 485, 505 | 488, 498, 521 |

On the 40 machines that should take about 0.1 of a core off a hub's machine.

**A run that seemed to prove it.** With `tempo.lazy_gap_percent=200` in its place, a taker on the 40 machines waited 558 / 878 ms against 724 / 1,206. But frames for requests fell by only 7%, and the hub's reads rose. Its hosts took 0.02 of a core against 0.09, and its ledger, which the setting does not touch, ran for 19% less. So we put that down to the hosts.

| Other way | Why not, reasoned |
|---|---|
| Send when the hub's word arrives, just before its next block | That is 20 ms early, which costs as much. |
| Only true takers hurry | A broker cannot read a seal, and a client does not know whether its order will cross. |
