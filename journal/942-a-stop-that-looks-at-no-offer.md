# A stop that looks at no offer

## The problem

A cancel-all ends an owner's offers in one step of the book, and an owner may have a million. So may one expiry, and so
may a key whose mark a revocation takes away. The book runs on the ledger's one thread.

## Options

| Option | Why not |
|---|---|
| End each offer in that step | A million take seconds at the pace in [941](941-a-book-whose-calls-are-bounded.md), and every other market waits. |
| Do so over several commits, while the market's entries wait | Any trader could stop a market by revoking keys or stopping sessions beside a deep pile of its own. |
| A list of spared orders, each re-dated past the stop | Written first. It makes a stop one number, but the paying group must scan its offers to make the list ([955](955-a-stop-names-no-offers.md)). |
| Keep each stop, and try them all on each offer that is met | An account may have hundreds under way, and an over-faulted sender any number. |
| No index of owners, but one pass over the whole table | It saves the dearest index. But a stop of one offer then costs a walk of 12 million. |

## What we chose

An offer's fate is worked out when it is met, from its arrival's number and its serial. All of an owner's pending stops
fold into three things, so one lookup answers however many there are:

- the last stop that spared nothing;
- the last that spared one session, and which. An earlier one that spared another session then spares nothing.
- for each session, a staircase of stops, in which a later one covers fewer places. One that a later covers is dropped.

A dead offer leaves its queue when it is at the top or in an order's way, at a sixteenth of a visit. It leaves the table in a
*pass* over its owner's offers, 64 at a turn. One pass serves all the stops and revocations from before it began, and they are
then forgotten. So a flood of stops beside a million spared offers costs one pass at a time.

A test holds the folded form to the plain predicate, over 200 seeds of 1,500 offers and stops.

## What remains

A million dead offers at the top of a side hold up that market while they are withdrawn, for four commits' budgets.
