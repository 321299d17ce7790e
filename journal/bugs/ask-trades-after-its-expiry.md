# An ask's trade could be dated after its expiry

**Fixed** in format 8, by [entry 1921](../1921-an-asks-last-moment.md). Format 7 had narrowed D14 instead, as the rest of this file tells.

**Found by** a tester, on real peers.

**How it shows.** An ask is picked in time, but its certificate is dated at or after its signed expiry. That was 7 ms late in a plain run, and 407 and 449 ms with slow frames. Prices, sizes and balances are right, and the audit passes. It breaks D14, and the changelog's "none is dated after an expiry".

**Cause.** [A late grant is dated at its pick](../956-a-late-grant-is-dated-at-its-pick.md) guessed that an ask needs nothing new. But the bid's group sets or bounds the date, and knows only the bids' expiries. The audit too checks only bids (`replay/settling.rs`).

| The ask meets | Who dates the trade | Late by up to |
|---|---|---|
| A bid with no claim | The sender, at its grant | One hop |
| A resting bid, which it takes | The same | One hop |
| A claim from a group whose clock is ahead | The keeper, after the sender's lock (F2) | The gap between the clocks |

Since format 8 [a sweep fails instead](sweep-dates-a-trade-after-an-expiry.md).

**Why the bids' cure does not carry over.** A sender can date a trade back to a bid's last moment because it sees that expiry coming, and holds its watermark there (S5). It hears of an ask only with the pick, when its watermark may have passed. An ask that takes can arrive and expire within one hop, so no warning is early enough. None of these was built:

| Option | Costs |
|---|---|
| Send the ask's expiry with the pick, and date back to it | A poll by time at the sender skips that trade. That is a worse bug. |
| The same, with the sender's watermark always 4.5 s behind | Lists by time lack the last 4.5 s. A fast clock still breaks it. |
| The keeper tells its next expiry in advance, and the sender refuses what is behind its watermark | More messages, and still a refusal for a short-lived ask. The keeper must also end asks by the sender's clock. |
| The sender refuses every pick that it cannot date in time | A short fill with no fault, which puts the market down for a round trip at anyone's will |
| The certificate states the pick's time beside the trade's date | A new field in the pledges, for every client, the audit and the checker. No watermark need wait, even for bids. |

The last looked best. But a panel of format 6 must read the pledges of an appeal between two groups of format 7, so they keep their encoding.

**What format 7 did.** The keeper already certifies the moment of each pick, by the `Claimed` on the ask or by the ask's own Open. A proof of a limit now carries that record for each trade that is dated at or after the signed expiry, prints it as `picked`, and shows a broken promise unless it is earlier. That covers all three rows and sweeps, with no new field, refusal or wait for a watermark. Before, `prove limit` printed the expiry and the dates, and checked neither.

A proof that lacks the record says so under `not shown`, and does not fail. Files that format 6 saved never have it. The client asks each member before it settles for that.

**What that gave up.** D14 said that every such trade is *dated* before the expiry. For an ask it now says *picked*. A trade's `time` can still be a hop later than the expiry, so the tester's script, which compares those two, still fails. An ordinary certificate does not show the pick. Each way to move the date was worse, as the table says.

**Tests.** In `market`, `one_book::expiry`: `an_ask_that_is_picked_in_time_trades_and_is_dated_at_its_last_moment` and the four after it. `a_proof_shows_*` check the proofs of format 7's trades, with a keeper that leaves its word of the expiry out.
