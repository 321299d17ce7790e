# A late grant is dated at its pick

## The problem

A keeper picks a bid just before it expires, and the sender grants that just after. The granting group dates a trade, so the certificate would show a trade after
the signed expiry, and nothing that the bidder holds would show that it was picked in time.

## The options

| | Shows it | Costs |
|---|---|---|
| Refuse a pick once the sender's clock has passed the expiry | Yes | A short fill with no fault, which puts the market down for a round trip |
| Put the keeper's signed Open in the proof | Yes, on the keeper's word | It has the taker's limit and other traders' accounts, and only the keeper's history has it |
| A new record with the pick's time | On the sender's word | A record for every client to decode, and a proof that leaves it out looks like a broken promise |
| **Date the trade at the bid's last moment** | In the certificate, which both groups sign | The sender's watermark must wait |

That date is no earlier than the pick, so it is no earlier than the keeper's lock. But it is before the sender's lock, which F2 ruled out so that a poll by time
skips nothing (S5). So the sender's watermark stays behind any expired bid that it could still grant, or that an open fill holds. That is one exchange, and at most 4.5 s.

`prove limit` prints the expiry, and each trade's date. An ask needs nothing new: its own group writes its `Claimed` or its Open before it expires.

## Details

- `Replies` states the keeper's time. The latest header heard from the keeper was tried first, but a message that is overtaken or said again has a later one,
  and would have failed a sound pick.
- A keeper that holds its clock back gains at most 4.5 s, after which the sender refuses by its own.
- The sender sends `End` for each bid at its expiry, though the keeper usually ends it by itself a moment later. Leaving that out needs clocks that agree.
