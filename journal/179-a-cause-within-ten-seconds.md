# A cause within ten seconds, in Python

## Problem

A Python trader whose brokers were all in a split group heard nothing for 30 s. The client [ended early](146-telling-a-cut-off-trader.md) only when two brokers had waited and then named a partition.
A member of a split group serves no client, so its API says `catching_up` at once, and the client took that for a reason to try the next broker, until its timeout.

## What changed

A list of the codes that mean "cut off" would miss the next case, such as brokers that are down or silent. So the rule is turned round: at 9 s the call ends, with the best cause that it has,
unless some broker's last word gives a reason to wait. Those are an answer, a plain timeout, and a refusal for load or disk. One liar can only make a trader wait as long as before.

A request that is turned away for load is sent again and its fate asked, as it already was, since a copy may still run. The Rust client stops sending such an order, and is told if a copy runs. Over HTTP nothing is
told, so to stop sending would turn a brief overload into a wait of 15 s.

An order to a group that is short of disk still ends after its 15 s, because only `never_ran` is final. It now says why.

An edit, a market order and a call by client id each read before they sign. Those reads end at 9 s too, and say that nothing was signed. Other reads and streams keep the whole timeout.

## What it costs

A trader whose brokers all restart within 9 to 30 s used to get its answer, and now gets `CutOff` and must call `submit`.
