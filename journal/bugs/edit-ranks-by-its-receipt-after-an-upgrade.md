# An edited bid ranks by its receipt after an upgrade

**Open.** It is [a limit of the design](../957-no-book-outlives-an-upgrade.md#limits).

**How it shows.** An edit of a bid comes to rest, and gets its receipt a hop later. Another bid at that price is escrowed within a round trip before that receipt. The edit is ahead of it in the book, and behind it after an upgrade.

**Why no fix exists.** Only the old book knew the rank, and 0.7.0 exports no book. Its rows have each bid's receipt, and the record of its answer. To rank by the answers would put the edit right, but a quote's answer is its receipt, so quotes would then pass all the bids of the round trip before them. History has the order of the entries, but a bid may be older than any history that is kept.

**Test.** `known_issue_an_edited_bid_keeps_its_rank_at_an_upgrade`, in `market`.
