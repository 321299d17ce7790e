# A stop names no offers

## The problem

A cancel-all spares what its session signed later, and a session's switch ends only what that session had signed. An account may have a million offers.
The design gave the book a list of the spared, and had it rule on each offer that it ended.

## The options

| | Cost to begin | Messages | Takes effect |
|---|---|---|---|
| A list of the spared, or of the ended | A look at every offer of the owner's | Up to 27 MB, in parts | In parts |
| An `End` for each offer, at the pace of closing | None | One entry and two replies an offer | Over 1,000 commits |
| **The book knows each order's serial** | None | One entry and one reply a market | At once |

These are counts, not timings. The third costs about 8 bytes in each `Place` and 12 in the book, and shows the keeper which orders share a session.
It sees their owner already (D22).

**The book says only `Done`.** The paying group knows which offers that ends, and has its own pace for them: 65,536 a commit out of the depth, and 1,024 closed.
A book that paced its rulings would have kept dead offers in the depth, and its `Done` would have come after the sender's 4.5 s.

**Two cases are not in the serial.** Orders that come before a cancel-all in its own request share its serial with those behind it. They get an `End` each, beside the stop.
A session that numbers its requests anew makes old orders look later. They get an `End` each when the stop has found them, which takes one more exchange.

**A replacement has no receipt until it is placed,** so it looked newer than a stop that came behind it in the book. It now keeps the place in history at which it was
entered, and joins the stops that are behind it. One that a false keeper places after such a stop has ended is refused.

**Each market has its own progress,** so a slow one delays only its own offers. Rescanning all markets after each `Done` was simpler, but a million offers in a
slow market would have slowed the closing of the others. One pass over an owner's offers serves all the stops that took effect before it began, as it did for sessions.

**A commit still has only so much room for stops that begin (B5).** The first version left that out, since a stop no longer closes anything as it begins. But it still lists the fills
under way and ends the waiting orders, and piles of cancel-alls took one commit to 8.4 million steps. An owner's further cancel-alls now wait for a later commit, and a switch
that it sets for now is armed for the next millisecond.

## What changes

- `Stopped` is written when the stop arrives, since late orders are refused from then. Offers can trade until the book has done it, and the stop's end lists those trades.
  So an account's switch has a `SwitchDone` if anything traded, even if it listed no fill.
- An offer stays in its owner's lists until then. The old rule hid the offers of an overdue switch at once, and they could now have traded after vanishing.
- A switch is armed for the time that it names, and waits as a cancel-all does when it fires. That ends the held settings, their split by market, and the known
  issue of a lapse that passes an earlier order.
- A firing only sends entries, so a commit fires about 16,000 where it fired 1,024.
- An ioc whose fill fails after its owner's stop is refused as `stopped`, whatever the failure, so that no program tries it again.

## The old tests

| Test | Why it cannot hold | Successor in `one_book/` |
|---|---|---|
| `session_switches::an_order_that_is_placed_after_it_was_due_gets_nothing` | A switch waits for the market's delay | `stops::an_order_gets_nothing_once_a_stop_has_had_its_delay_and_one_exchange` |
| `session_switches::known_issue_a_sessions_switch_that_is_not_renewed_passes_an_earlier_order` | It no longer does | `stops::a_stop_passes_no_earlier_order_and_its_end_lists_what_that_took` |
| `signers::a_keys_order_stops_at_an_own_offer…`, `signers::of_two_own_offers…` | A key ends only offers that it signed (D8) | `signers.rs` |
