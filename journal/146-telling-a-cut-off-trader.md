# Telling a trader that its group is cut off

## Problem

A trader whose group was cut off waited up to 14.9 s, and was told `overloaded`. A member refused inputs once its queue was old,
and did not ask why it was old.

## What changed

- The core keeps trying as before. Only the caller's wait ends, at 9 s, and only if there is a cause other than slowness. So
  no outcome is lost, and a long honest answer is not cut short.
- The cause comes from what the client has verified: no newer header from the group for 3.5 s, or a certified fate that is in doubt.
  Python hears it from two brokers. It is only ever a reason for "unknown", so a liar gains nothing.

## Wrong guesses

- I expected a repeated request to bring its pending fate. A group is silent about such a repeat, so on real peers an order in doubt was reported as
  unreachable. The client now asks for the fate a second before it explains.
- A member first told a stall from overload by 300 ms without a commit. Then [a real overload](147-overload.md) showed commits taking 600 ms and more. It now goes by
  whether it has heard from two other members.

## The backlog

In the simulator, a group's backlog cleared 1.9 s after a cut of 15 s healed. That was the longest gap between copies, 2 s, running out.
The first answer after a silence now shortens the gaps of all that group's requests, and it clears in 0.2 s.
