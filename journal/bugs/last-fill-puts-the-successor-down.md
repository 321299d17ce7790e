# A market's last fill put its successor down

**Found by** simulator seed 23000281: with no fault, an ioc in a market that had just opened was refused as `group_unreachable`.

**Cause.** Opening a market delists its predecessor, so the sender refused a pick that was on its way. Any short fill put all of that sender's books down for a round trip (D17).

**Fix.** A short fill in a market that is no longer open shows nothing of the other books, and leaves them up. The sender's decision comes ahead of its refusal, so the keeper knows by then.

**Test.** In `market`, `listings::the_last_fill_of_a_market_does_not_put_its_successor_down`.
