# Counting the ledger's instructions

## Problem

The taker's tail is processor time on the hottest member, and format 3 adds work to each action: serials, lasting ids, the tape and invariants. The ledger's cost had to be no higher for all that.

## Method

The machine was shared and had no hardware counters, so we counted with callgrind. The figures are instructions in `apply` for each of 100,085 actions, fills and warm-up included:

    cargo build --profile quick -p harbourline-market --example load
    valgrind --tool=callgrind --toggle-collect='*Group::apply' target/quick/examples/load assets=5,rate=20000,seconds=3,traders=5000

This build has no whole-program optimisation, so it overstates what inlining gains. The count sees neither cache misses nor page faults, and nothing here was timed.

## Each change, in the order made

| | Instructions | Change |
|---|---|---|
| b46d470 | 12,099 | |
| Plain probing loops, keys hashed as words, and pages with no weak count | 11,154 | -945 |
| Format 3's other changes to the ledger | 11,669 | +515 |
| States, the one list, invariants and parts (entry 151) | 12,214 | +545 |
| A count for each kind of wait | 11,934 | -280 |
| An owner is looked up once, and mentions sort as one number | 11,700 | -234 |
| Boxed holds, room for the records of streams, and a quick test for no events | 11,476 | -224 |
| A level's change is noted once between deltas | 11,403 | -73 |
| One `Open` for ledger and engine, exact room for terms, and holders in a deque | 11,373 | -30 |
| A repeated message is not decoded (and small changes by others) | 11,405 | +32 |
| A record takes 144 bytes in memory, not 288 | 11,287 | -118 |

The example sends each message once, but a real claim comes by two routes. With every stream sent twice, not decoding the repeat took 11,844 to 11,470.

So the ledger runs 6.7% fewer instructions than at b46d470. That is far from the floor of 0.1 to 1 µs. The rest is spread thin. Receiving streams is 15%, serving claims 12%, filing an
offer 8%, hashing ids 6%, and the accounts' chains 5%.

A resting offer's row grew from 80 to 96 bytes, for the serial that stops need. An offer with a fee or a fill has 256 more.

## Not done

- One tree for a price's queue and its size. The best free price would then be found by walking past levels that are all held, which a sweep can make many.
- Rings by sequence number in place of the trees of fills. One stuck fill would keep a ring's whole span.
- Checking opened seals outside `apply`. It is a tenth of the executor's time on the hottest member, but on two cores it would only move.

## The example at 400,000 a second

It panicked, because it gave every request to one seat. That seat's backlog overflowed (B1), and the report looked for answers that never came. It now spreads requests over four seats, and counts any that are dropped.
