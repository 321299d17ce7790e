# A stream that owes us the head

## The problem

Three faults were reported in the Python client's streams. A broker that ignored the close and repeated a message hid all
fills. A resume from 4,000 updates back dropped every broker for ever. And with no broker in reach, a stream said nothing.

They share a cause. The socket was the only way to make progress, and the client's deadline ran only inside its loop over
that socket's messages.

- aiohttp's `close` starts its timeout afresh with each message that comes in place of the reply.
- A broker fetches a gap newest first, so it sends nothing until it has all of it. The client left after 4 s, and the next
  broker began again.

## Options

| Option | Outcome |
|---|---|
| Allow a broker 5 s and 10 ms for each missed update | Not built. A liar gets the same allowance, and the work is still lost when a broker fails. |
| Fetch a gap in pages, and use the socket only near the head (chosen) | Each page is raced among brokers like any read, so progress is kept. |

One task reads the socket. Another reads the certified head every 1.5 s, and ends the first if that much has not come 1 s later.
Neither waits for the broker's consent to stop. If the head cannot be read within the timeout, the stream raises.

A short page hands the next turn to another broker, or one could serve a link at a time and stay just inside its patience.
Chains only lead backward, so a catch-up holds 32 pages and keeps only the starting points of the rest, which it fetches again.

## Measured

One run each on `harbourline dev`, with a load average near 20 from other work. The slow broker is a proxy that adds 80 ms to
a call, and 3 ms for each missed update to a resume.

| Case | Released | Now |
|---|---|---|
| The broker repeats an update and never closes | Nothing in 60 s | Its test passes |
| The broker repeats its `resumed` message | 4.1 s | 2.6 s |
| 4,000 updates back, slow broker | Nothing in 40 s | 10.4 s |
| 4,000 updates back, nearby broker | 1.6 s | 2.4 s |

So a long resume from a good broker nearby got slower. The pages come one after another, where the socket streamed.

Under load, 24 callers sent 6,032 immediate orders in 40 s. Two peers were killed, and three more were paused in turn. Both
traders' streams gave exactly the answered trades, and those trades gave the final balances to the atom.

## What was wrong

The first reproduction repeated the `resumed` message, and the released client escaped in 4 s. Only a repeated update showed the
hang. The test now does both.
