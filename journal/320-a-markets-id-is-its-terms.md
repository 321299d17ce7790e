# A market's id is its terms

**Problem.** One more market needed a new network, and nothing but stopping peers could halt one. About a hundred places read a market's
terms from the genesis file, among them panels, sweeps' third parties and offline checks of certificates.

| Option | Verdict |
|---|---|
| Number the markets, and keep a signed directory | Not built. Somebody must hand out numbers, and every verifier and saved file needs the entry. |
| The id states groups, lot and tick; each ledger keeps the cancel delay | Not built. It fits in 53 bits, but two groups could disagree on the delay, and it could change under waiting cancels. |
| The id states the delay too | Chosen. `genesis.market(id)` and `cancel_delay(id)` stay pure, and a ledger keeps only two decisions for each market. |

Delisting is final, so no message of an earlier life can reopen a market. Four bits let the same terms be listed again. A group keeps nothing of a market
that it has not opened itself: it drops the other's decision, and each answers the first that it keeps.

**Costs, counted and not timed.** An order or fill has no new commit or message. A founding market's bytes are unchanged, since an id is a varint. A listed one's id takes 6 to 10 bytes, not 1.
An offer in memory grew from 96 to 104 bytes. Books are found in a B-tree, not an array. The command line asks what a name means in the read that gave it the group's time before.

**What was wrong at first.**
- A replacement that waited for its delay would have been placed after its market's offers had been cleared. It is now checked again.
- The auditor took the empty receipt of such a replacement for an order in a delisted market.
- A cancel-all by name, from a client that had not heard of the successor, would have been acknowledged and closed nothing. The ledger now refuses it, which covers every client.
- A market that only one group had opened lengthened that group's cancel-alls. A second reader found it.
