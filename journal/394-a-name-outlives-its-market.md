# A name outlives its market

**Problem.** A market's id is its terms (journal 320), but traders and operators mean its name. An independent test changed a market's steps, and found five wrong answers with no fault.

| What | Options | Chosen |
|---|---|---|
| A retry was called another order | Hash orders in atoms, which changes the hashes that an upgrade imports. Or compare in each client, which leaves out HTTP and needs history. | On a mismatch the ledger restates the order in the name's other markets, at most 32 ways. An order that is no duplicate pays nothing. |
| An old cursor skipped 6 of 12 trades | Go on from the old market's last number, but its fills under way still add to that. Or put the id in the cursor, but a stream's `after` is one integer. | Each market of a name has a span of 2^40 numbers. 4,096 spans fit a JavaScript number. A successor's delta is up to 5 bytes longer. |
| A stream fell silent | A last delta that says so, which a follower that skips to a snapshot would miss. | It asks what the name means every 2 s. A broker's subscribers share that read. |
| A successor undid a halt | Withdraw a waiting successor at a halt, which delists the name if the other group has just opened it. | A decision holds for the name. |

Python could refuse an old cursor, but CCXT resumes from its last trade and would be stuck for good. So it serves the old market's rest, and goes on.

**The outside checker.** `--listings` opens three markets of one name amid its other faults, and halts, resumes and delists them. Its first run, of 30 s, checked 549 answers and closes, with 76 refusals for a halt and 96 for a delisting.

**Not done.** A retry whose size the successor's coarser steps cannot state is refused before it is signed.
