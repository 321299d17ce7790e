# An ask's last moment

**Decided.** A trade is dated before its ask's expiry, as it is before its bid's ([D14](../docs/protocol/book.md#d14-expiry)).

## The problem

A pick before an expiry binds, and no certificate may show a trade after it. But the sender dates most trades of asks, a hop after the pick, and may by then have promised that no earlier trade is to come (S5). [Format 7 gave up the date](bugs/ask-trades-after-its-expiry.md), and that file weighs five ways out. This is its third, with an answer to each objection.

## The parts

| Part | Without it |
|---|---|
| The picks come with their asks' first expiry, and the sender dates the trade before that. | The date is late. |
| The keeper tells its next expiry ahead, and the sender's watermark waits there. | A poll by time skips the trade. |
| The sender remembers the last watermark that it gave, and refuses picks that are behind it. | So does a poll in a cut. |
| An ask must outlast a round trip. | Its expiry can come before the word of it. A trader that polls all the time could then have its own picks refused at will, and so hide a whole side for a round trip. |
| The book goes by the later of the two clocks. | With the sender's ahead, every pick of an ask in its last moments is refused, and nothing behind that ask can trade. |

Each part, left out, fails a test in `one_book::expiry`. The abuse in the fourth row is reasoned.

## Other options, all reasoned

- **Every watermark waits for a fresh word of each keeper.** It is exact, and needs no least life. But a stranger's polls would make a hub write to all its keepers, and one idle keeper would slow every list.
- **The watermark is always a round trip behind.** A program that trades and then lists its trades would miss the last.
- **With a fast sender, date the trade before the bid's escrow.** The book needs no second clock then, but a trade could be minutes older than its order.
- **One word for both purposes.** A stranger's short-lived ask would then have others' picks refused.

## What it costs

- A message to the sender when a market's next expiry comes or is brought forward, unless the keeper has something else to say in that commit. It is 7 bytes, and about 12 for a fill with an expiring ask. There is no new wait on a fill's path.
- A list by time at the sender ends up to a hop earlier while asks expire, and up to 4.5 s earlier as a cut begins.
- An ask with less than a round trip to live is refused. Between groups that have never traded, the measure of that can be 150 ms too long.
- A sender whose clock is ahead ends asks that much early, as a fast keeper ends bids. The audit holds the keeper's word of that time only to the 10 minutes of F2.
