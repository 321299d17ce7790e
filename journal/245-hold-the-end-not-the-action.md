# Hold an offer's end, not the action

**Problem.** The delay for cancels held the *action* (entry 136), and a second mechanism held whole requests for a commit. A held action can be made to fail, and it runs when its time is up, whatever else waits.
Five scripts on real peers showed a maker backing out that way, or a group blamed for a question that it was never asked.

**Choice.** One rule: nothing ends an offer ahead of an order that was placed first (J7). An action is checked at once, and becomes an *end* that nothing can withdraw. The offer stays an ordinary offer.
It closes when the clock has passed the end's fence, and no claim that came by then waits for it. The clock is `endings/clock.rs` alone, so that acknowledged fences can be tried in its place.
This deleted `waiting/delays.rs`, `waiting/load.rs`, `orders/last_look.rs`, three searches for own offers, and the splitting of batches in three clients. No record changed.

| Question | Options | Choice |
|---|---|---|
| Where ends wait | In the market's line, as turns; or in their own queue, which asks the line | Their own queue. A claim can also wait for ties or on an offer, and a cancel-all spans many lines. One question covers all of them. |
| Which claims hold an end | All in its market; or those that accept the offer's price | The second. The first was built first, and is what the timings below measured. |
| For how long | For good; or as long as one claim can last | 3.5 s. An order that goes on in fill after fill would otherwise have a free option on every offer. |
| When a stop happens | `Stopped` at once, with offers still open after it; or all of it at its turn | At its turn. `Stopped` then still means that nothing new fills, and no client changed. |
| Barring earlier orders at once, besides | Built, and dropped | A refusal as `stopped` then came before any stop. Simulator seed 34 failed, and a stop had two heights. |
| The switch | Fence its firing; or its setting | Its setting. A long switch still fires on time. A short one is armed for the latest that its turn can come, and brought forward then. So a renewal counts at once. |
| Post-only orders of a maker that moves both quotes | Hide ending offers from best prices; hold the other group's answer; or ask later | Ask later, as the held action did. Hiding would let a cancel pass a gtc that needs a match. |

**Counts.** `market` `commits` has them: commits of both groups until the answer, and messages, with 5 ms links.

| | No delay, before | After | 50 ms, before | After |
|---|---|---|---|---|
| Cancel | 2 commits, 6 ms | the same | 3, 56 ms | 2, 55 ms |
| Requote by replacement | 2, 6 ms | the same | 3, 56 ms | 2, 55 ms |
| Taker | 3, 5 messages, 15 ms | the same | 3, 5 messages, 15 ms | the same |
| Replacement that crosses | 4, 4 messages, 16 ms | 5, 6 messages, 16 ms | 5, 4 messages, 66 ms | 5, 6 messages, 65 ms |
| Ioc past an own offer | 5, 7 messages, 25 ms | 6, 7 messages, 25 ms | 5, 7 messages, 25 ms | the same |

**Timings.** `b9fb0234` against `e491091`, three alternating pairs with no delay. They include the line of entry 240, so neither change is measured by itself.

| Load | Taker's p50 / p99, ms | A cancel's p99, ms |
|---|---|---|
| One room, 5,000 a second | 66 / 114 to 128, then 65 to 68 / 114 to 120 | |
| A hub, 16,000 a second | 79 to 89 / 170 to 185, then 82 to 97 / 195 to 229 | 102 to 116, then 135 to 152 |
| Three sites, 8,000 a second | 646 / 993 to 1,040, then 673 / 1,333 to 1,397 | 675 to 699, then 981 to 1,069 |

Cancels wait for the claims that stand in line, so their tail follows the takers'. Letting ends pass claims that cannot take their offer came after this, and was not timed.

**The liars.** `sim --fairness` got the tricks. These are the victim's fills in 20 races before the change, in one room and between sites. After it, all 40 of 40 in each.

| Trick | Room | Sites |
|---|---|---|
| Replacements that fail until they are funded, against a sweep from a third group | 12 | 10 |
| A self-trade, against that sweep | 13 | 8 |
| A cancel while the claim waits behind a late stream | 19 | 15 |
| A cancel while the order passes 1,100 own offers | 2 | 0 |
| A cancel, against a replacement that crosses | 14 | 20 |
| Selling ahead of that replacement | 2 | 2 |

Against a plain ioc, failing replacements won only 2 of 20 in a room and none between sites, since the transfer takes a commit too.

**The blocks' flag for more inputs.** It was to go too, and stays. Without it, in a market with no delay, a member that cancels on seeing a claim won 2 of 96 races, and 4 of 96 if it also held the claim. With it, none.

**Left.** An expiry is exact, and so is a switch that is not renewed. A maker can let an offer lapse that way, at a time that it chose beforehand.
