# One time for a trade

## Problem

A trade had the time of whichever commit told of it: the home's answer, the settlement in the asset whose history was read, or the delta that published it up to
100 ms later. An order had its answer's time in the answer, and its receipt's in history, so `since=order["timestamp"]` left it out.

## Options for the trade

| One time | Why not |
|---|---|
| When the fill opened, or the maker's group granted it | Every certificate has it. But fills settle in another order, so a bot that polls by `since` would pass a trade that settles late. |
| The delta's | An account's trades would need a walk through the whole market's chain. |
| A delta in every commit that trades | It makes the hottest groups publish several times as often. Not measured. |
| When the base asset settled (chosen) | It rises along both the public chain and the account's. But a buyer is answered before it exists. |

So each call has to find that time or say that it lacks it. The Python client's answer to a purchase says `None`, since waiting adds an ordered read to every buyer's wait.
CCXT waits, for 3 s at most, since its programs feed timestamps back into `since`. The public feed asks `/v1/times` for the headers of the commits that its trades name.
Candles ask only at the first delta of each interval, since no other can hold a trade of an earlier one.

An order's time is its receipt's, which open orders already had. A taker's answer only points to the receipt, so that costs one fetch, which is not ordered.

The JSON of the HTTP API and the command line's `trades` still give the time of the record that they show.

## Where a stream starts

A stream began at the head that its first read found, so a slow broker moved the start past a fill. It now goes back from that head by the time that the call has taken.
The group's time is known only to within a read's return trip, so the start can be early or late, and we chose early: a repeat has an id, and a loss has nothing.
Nothing that the same client had seen before the call is repeated.

We first went back by deltas alone. An older test then got a trade from before the call, in a delta from after it. Public trades are now cut by their own times.

## Crosses

Each half of a book comes from its own group. A maker that moves both quotes up shows its new bid beside its old ask until the other delta comes. A view that crosses is now read afresh, until
it no longer does or both halves stand still between two reads. Views that do not cross cost nothing more, and may still join halves from moments 100 ms apart.
