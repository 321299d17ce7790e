# A taker that waits for an end keeps its place

**Problem.** A replacement that crosses is opened, and then waits for its old offer to close. A member sold ahead of it in 18 of 20 simulated races.

| Option | Verdict |
|---|---|
| Close the old offer at once | A maker with two keys could trade its quote away on a tip. |
| Claim at once, and settle only the part of the grant that the old offer leaves | The plan at first. A certificate shows a grant with just its trades, so terms, the panel and four verifiers would change. It also needs both orders' funds at once. Not built. |
| Claim at once, and give the fill up if the old offer is claimed | A liar can claim the old offer, and so undo the order. |
| Hold later takers in the order's own group | That stops a jump, but not a cancel in the other group. |
| **Keep a place in the other group's line** | Chosen. One message holds both later claims and later ends. |

It also serves an order that waits for the funds that a cancel frees. So clients no longer send takers apart from cancels. The Rust client still does while it cannot seal, or a cancel would be stuck with the order.

**Costs.** Two messages and one commit, on no other trader's path unless it stands behind the place. Later takers on that side wait for up to the delay, and so do cancels of the other half.
Anyone could cause that with one lot, so a claim passes the places while the best price has enough for all. One who has the funds for that whole level still can. Ends get no such exception.

**Rings.** A place waits for an end, which waits for a line. Three rings were found by reading, and each has a test in `market` `endings`:
two replacements that want each other's old offers; a claim that waits for an arriving order whose claim is behind the place; and a replacement whose old offer's claim is behind its own place.
Any other lasts 1.5 s at most. Giving the place up only at the commit's end let an ioc fall between an offer and its replacement.

**Worth a trial.** The replacement could claim at once, naming its old price. The maker group would refuse only if it has a claim of its own on the way that accepts that price, and keep a place only then.
That takes three commits and holds nobody up, but the claim would come before its receipt.
