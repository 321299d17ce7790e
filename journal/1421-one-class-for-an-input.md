# One class for an input

## Problem

Five functions in five files of the peer and the replica each asked what kind an input is: `is_protective`, `may_overtake`, `is_taker`, `may_take` and `starts_business`. Two more places spelt one of them out. A new action had to be thought through in each, and `may_take` means something else in the client.

## Options

| Option | Result |
|---|---|
| **One enum, `Class`, worked out from the input** | Kept. The answers turned out to be nested, so a request's class is just the highest of its actions'. Lanes and queues match on it. |
| An envelope that carries the class and the sender's remarks from intake on | Not built. An input travels as `(Asker, Input)` through batches, waves and the wait for a lease, and all of those would change. It would save a few passes over a request's actions. We did not measure those. |

The two side sets for what a sender says of an input are now `Remarks`, whose header says how long a remark holds. They are still side sets.

## Check

It must change nothing. Twelve seeds of the simulator printed the same plans, answers and records before and after, and two of its surges gave the same figures.
