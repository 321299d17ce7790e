# A switch, and the orders around its time

## The aim

A switch that is due at T should stop every order that is placed after T, and pass none that was placed before. Only the last option below was built. The others were weighed on paper.

## Why no ledger meets it exactly

A ledger does not know when a trader placed an order, only when a group ordered it. Take one that was placed just before T and travelled slowly, and one that was placed just after T and travelled fast. They reach their group together, and no signer's clock is trusted. One must fill and the other must not.
A market's delay and fence exist to cover that trip. So a switch that is shorter than they are must either be late or let a maker outrun an order.

## The options

| Option | Verdict |
|---|---|
| Judge each claim by the time of its escrow in the other group | That moves "placed" to after a member can have seen the order. A lying member could then set a switch of 0 ms, and win whenever its own group commits first or the other's clock is ahead. Offers would also stay open, with their funds locked, for up to 4.5 s after every switch. |
| Fire every switch at T | A switch of 0 ms is a cancel-all with no delay, as in format 4. |
| Refuse short switches | Their programs are left with none. |
| Fire each market at T, or at its own turn if that is later | **Chosen.** |

On real peers, an ioc in a sound market traded 400 ms after a switch of 200 ms was due. It now gets nothing, and in the ledger's test that market closes within 20 ms of T.

## What is left

- A switch that is shorter than its group's fixed delay, or than a round trip to the market's other group, is late by the difference. If that group is silent it is late by up to 1 s, and behind earlier claims that wait by up to 3.5 s more.
- A longer one [passes an order that is still on its way at T](bugs/lapsed-switch-passes-earlier-order.md).
- [Fills under way](bugs/panel-kb4-fill-after-fired-switch.md) run their course. They are of orders that were placed before T, so to end them would break the aim's second half.
