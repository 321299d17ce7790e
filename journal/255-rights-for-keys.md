# Rights for keys

**Problem.** Help said that a trading key "cannot transfer". One named take of a friend's offer, with a 5% fee, moved EUR 999,600 of 1,000,000 for a lot worth 60.
And the key that can withdraw was the owner's own, which can never be replaced, so it had to be on a machine that is online.

## What was built

A grant has rights: trade, name offers, one fee's payee and most, withdraw, a daily limit of transfers, and an expiry. `GrantKey` keeps its bytes and means the default rights, so old history and old programs need nothing. Other rights are a new action, `GrantRights`.

All is checked in the group that pays, where the key was looked up before. So a taker pays no commit, message or byte. A key's entry in the ledger grows from 32 bytes to about 130.

| Choice | Taken | Not taken |
|---|---|---|
| Changing rights | A new grant takes the old one's place, and must follow it (O5). A repeat moves that mark too, or a withheld wide grant could undo an acknowledged narrow one. | Revoke, then grant: no new ordering, but a bot stops at each renewal, and its waiting orders and streams end. |
| A day | UTC by the group's time: one number, and easy to state. It allows twice the limit around midnight. | A bucket that refills also allows twice the limit in 24 hours, and nobody can tell what is left. |
| Trading as a right | It can be withheld. | Always included: a daily limit would then bound nothing, since bad trades are not bounded. |
| An expired key | Only cancels, reads nothing, and is listed until revoked. | Not letting it cancel, since a leaked key can then cancel until it is revoked. That was built first, and [stranded orders](bugs/expired-key-cannot-cancel.md). Dropping it by itself: a withheld grant could bring it back. |
| Refusals | One reason for each missing right, since every old key gets the default rights at the upgrade. | `not_authorised` for all. |

A quiet group's time stands still, so the gate judges an expiry by the member's clock. With the ledger's time, an expired key fetched history until the next commit.

## Other ways past the book

Each was tried in the ledger's tests, with a key that has the default rights, a fair offer at 50 and an order at 900.

| Way | Result |
|---|---|
| A take, or a sweep that names offers | Refused |
| An ioc, fok, gtc or sweep with a wide limit | Trades at 50 |
| A gtc during a cut of 0.3 to 9 s, and an accomplice who takes it or sends iocs every 5 ms from the healing on; both sides, 160 runs | Never at its own price. The older cross goes first (M3). |
| An accomplice's sweep that ties all better offers and then fails | **Traded at 900**, in a window of 10 ms: an ioc passed the tied offers, and a gtc or post-only order rested above them. Fixed, as below. |

A market's shelter (C7) began only after it had been tied in vain for a while, and held back only claims that were short. Now no claim passes a tied offer by over 5%, whoever signed it.

| Option | Verdict |
|---|---|
| Every claim waits for every tie in its way | Exact, and needs no number. But each taker near a sweep would wait for that sweep's slowest group. |
| Only the claims of granted keys wait | The maker's group would have to be told, and most takers are such keys. |
| **Wait only to avoid a far price** | Built. A claim within 5% of the tied offer waits no longer than before. A thief can still gain that much in a trade. |

My first try at the cut seemed to show a hole. The order that I sent to make the groups notice the cut was the maker's own, and cancelled the fair offer.

## What no right bounds

A key that may trade can lose everything, and help and the manual say so. In an empty book any price is the best. In a deep one an accomplice quotes inside the spread, and takes it on each round trip.

- A band around the last price would stop only the quick way, and an accomplice can move that price first.
- A daily limit on what orders may spend would bound it. But a maker places and cancels its funds many times a second, so cancelled size must be given back. Every offer would then have to remember its key. That was not built.
