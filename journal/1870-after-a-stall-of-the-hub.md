# After a stall of the hub

## The questions

[At the peak](1640-format-8-on-forty-machines.md#other-loads-and-faults), a stall of 5 s in the busiest group, the hub, leaves most takers failing for as long as the load lasts. Its members' counters show that they then send 15 to 33 MB a second, several times their usual, while they order fewer inputs than usual. These need the forty machines, since a hub with 59 partners and 240 brokers does not fit on one that is shared:

1. What are those bytes, and what does the hub order meanwhile?
2. Which remedy for lateness causes them: records that leave the cache, watches that lapse, backup senders, or streams that are said again?
3. Are the fills that the replay calls "unseen by their takers" those whose watches have lapsed?
4. With copies gone, does the hub come back? And what do those changes cost at the peak, and in a surge?
