# The repeat of an edit failed while one listed broker was down

**Fixed.** Found by an independent test of Python on the Rust core. No release had it in Python.

**How it showed.** One of four listed brokers was down. The repeat of an edit that had run raised `HistoryAway` in place of its first answer. So did an edit of an order that had just filled, and `fetch_claims`. With no fault those took 6 to 7 s between sites.

**Cause.** A search of history has no last page, so it ends only in a denial. By URL a denial [is doubted](../1430-a-broker-that-is-down-is-heard-out.md) unless all brokers give it, or more than there are groups. These calls searched to the end as a matter of course, four or five times over.

**Fix.** The rule on denials stays. Each call now rests on something certified, and searches to the end only if that is missing:

| Call | It needed a denial to show | It now uses |
|---|---|---|
| An edit of an ended order, with an amount | Nothing: it threw the result away | No search |
| The same with no amount | That no further reduction had set the size | The request of whichever action holds the client id. If none does, the ledger refuses the edit at any size. |
| `fetch_claims` | That no later claim exists | The fate of an open offer, or the count of claims in an ended one's last record |
| `fetch_receipt`, and each poll of `start_order` | That the order has no receipt yet | Its fate, which is read beside the search |

The last row was found by reading. `start_order` gave its answer only after that poll, so a dead broker held up the answer too. `fetch_claims` also called first claims "no longer kept" when they were only away.

**Rejected.** Taking a doubted denial as the end of the search, and asking one member. A liar could then hide a reduction. The repeat would be signed with another size, and be told that another action has its client id.

**What still needs every broker's word.** The claims on an offer that ended before format 5 or whose start is pruned, a proof about a claimant, and `fetch_receipt` of an action that has run and has none. Each waits once for a dead broker. The proof is then given, and the others say that history is away.

**The first private read beside a dead broker still takes four fifths of its timeout.** The wait could count from when the broker was first found down. That does nothing for a new client, and takes from an old one the only call that hears out an honest broker which is about to return. So it was not built.

**Test.** `clients/python/tests/test_broker_down.py`.
