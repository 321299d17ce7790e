# Self-trades upset the upgrade from format 7

**Partly fixed.** A tester found both. They need no fault, and lie in format 7's rule that an order ends its owner's older offers.

## A passed bid outlived the upgrade

**How it showed.** In `book8-passed-bid-outlives-an-upgrade`, a sale was answered as resting, and as ending its owner's bid. After the upgrade the bid was open, and the sale closed.

**Cause.** Such a bid ends behind a fence, and a sender that drains answers no question. The fence lapses after 2 s, but the keeper ends its ledger after 1 s. All messages have been acknowledged by then, so neither group's rows say a word of it. That hits each bid that is passed in the last hop before the sender's drain. The first guess, that it needs a market's delay, was wrong: running format 7's ledger in its rig showed the fence.

| Option | Verdict |
|---|---|
| Patch the program that exports | In a running upgrade that is 0.7.0 itself. Patched and unpatched members would also end at different heights. |
| Have the new book end the older of two imported offers of one owner that cross | It misses a bid that an ioc had passed, or a gtc that has since filled. |
| **Read the sender's history** | Chosen. |

**Fix.** A member that starts from rows reads the last 15 s of its history for the bids that it agreed to end, and orders that list. A bid ends once two members have named it.

**Cost.** That read, once. If the second word came only after the bids had gone to the new book, the sale could still close first. A member orders its word as soon as it has caught up, and the bids wait for a hail and its notice.

**Tests.** `from_format_7` in `market`, which imports real rows and history of 0.7.0.

## One trader holds a group in its upgrade

**How it shows.** In `book8-self-trades-hold-a-group-in-its-upgrade`, a quote group that switches first takes no requests for as long as one trader crosses its own bids, in a market with a delay.

**Cause.** 0.7.0 ends its ledger only when no errand is open, but a closing sender opens one for each bid that is set aside, and they overlap.

**Why no fix exists.** Both groups still run 0.7.0, and no code of format 8 runs until the ledger has ended. A patched 0.7.0 would have to be installed first, and its ledger would part from its unpatched mates'. It ends when the trader stops, the market is halted, or the base group's drain begins. So stage a market's two groups for the same time.

**Test.** None. It would only run 0.7.0 against itself.
