# Client ids at the peak

## The problem

A hot group takes 10,000 orders a second. If each has a client id, its room for 8 million was full in 13 minutes ([161](161-client-ids-that-last.md)). An order then needed a bond, or a date.
A dated order kept its id for only a minute, and a repeat without the date ran again.

A day of the peak is 864 million ids. Even a filter that errs once in a million takes over 2 GB for those. So random ids cannot be kept in memory, and the ledger has no disk of its own.

## Options

| Option | Verdict |
|---|---|
| A table on disk | 50 GB that every checkpoint and every new member would have to carry, and 10,000 random reads a second |
| The libraries date every order | A program that has crashed would date its retry anew. |
| Each key's last few ids | An older repeat runs, silently. |
| One highest id for each key | Nearly every random id would be refused. |
| Exact runs of consecutive numbers | A trader's counter is spread over groups, and a broker's over accounts. |
| **Keep less as the room runs out, and refuse what may be a repeat** | Chosen |

The first million ids of a day keep their answers, at 90 bytes each. Later ones keep theirs for a minute, and then leave a hash of 8 bytes.
Past 8 million, one range stands for a key's dated ids, or for a series of its ids that counts up. Only random, undated ids go on taking room, and need a bond past 20 million, which is 33 minutes of the peak.

A range also holds numbers that were passed over, so it can refuse a new order. We tried on paper to guard against that, with limits on leaps. Each limit took some honest counter for a random one.
So ranges begin only where a bond was needed before, and a date always gets past them.

## The price

Between 1 and 8 million ids a day, a late retry used to get its answer from the ledger. It now gets `retry_too_old`.
That had been a plain refusal in every client, which calls it safe to sign anew. It is now an unknown outcome. Rust's `act` and Python's look-up by client id first search the account's history.

## Result

Eight makers placed 36,000 expiring quotes a second with dated ids, until there had been 8 million, and then 10,000. Peers and replayer shared four cores. `e491091`'s row is from another day, with more cores. Each is one run.

| | Memory in seconds 20 to 50, MB | At most | Killed: working after, s | Wiped |
|---|---|---|---|---|
| `e491091` | 400 | 1,170 | 32 | Over 49 |
| Hashes and ranges | 439 | 1,543 | 25.5 | 38.2 |
| Also [expiry that keeps up](357-the-hot-ledgers-misses.md), and checkpoints that count a batch's actions | 381 | 909 | 7.0 | 17.9 |
| Also the tables that change quickest first in a checkpoint | 387 | 788 | 5.8 | 16.5 |

No order needed a bond. The restart meets its aim of 10 s. **Memory grew 2.04 times, and the aim was 1.5.**

By the tables' sizes, the minute of answers is 220 MB at that rate and 60 at the peak, the day's answers 90, and the hashes 65. The last row saves pages that were held twice during a checkpoint.

The next step is to keep only a hash and the place of the answer, 16 bytes, and have the client fetch that answer and compare the actions. That would replace three tables, but changes a record and every client.
