# No guesses

## The problem

Between sites a member [signed with its vote](350-signing-with-the-vote-again.md) the header that it expected. One such signature on a wrong header, a liar's, and that of a key which has since retired, are a certificate to whoever has not heard of the handover.
The panel takes such a pledge even after it has heard. The group never has two faults at once. We had answered that by telling operators to keep retired keys secret, which narrowed the promise.

## Options

Only the last was built.

| Option | Verdict |
|---|---|
| Sign guesses in a domain of their own, and ask for all four | Every client and format 5's groups would need a second kind of certificate, and the spare could never rest. |
| A member that has guessed wrong holds up handovers | The signature never expires, and a liar could cause that at will to keep its seat. |
| Mask an early signature until two other members have guessed the same, with secrets that die with the process | Sound, as far as we reasoned. But two of the three hops that guesses save are in words to other groups, which would need a new encoding and could not be checked as they come. It is the way to get the speed back. |
| Execute early, and sign once decided | It saves only the ledger's few milliseconds, and carrying requests then costs them a whole round. |
| **Sign only decided headers** | Chosen. Splitting, carrying, forks and undoing all go. |

## What it costs

A hop in each commit that has only streams, so two for a fill, and up to twice the frames within a spread group. Entry 350 measured a taker's median at 442 to 456 ms without guesses and 342 to 351 with them, between sites 80 ms apart.
A simulated fill between such sites now takes 378 ms, where the test allowed 330. In one room nothing changes.

## What is left

A liar and a retired key can still lead a third member that is cut off, and has missed the handover, to sign a fork ([entry 251](251-a-lease-on-the-roster.md)).
