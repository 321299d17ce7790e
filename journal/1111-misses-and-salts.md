# The hub's cache misses, and its salts

Two changes that leave every record as it was. [The account](1110-what-the-hub-pays-for.md) led to both.

**Reading ahead for replies.** The ledger reads ahead for requests and for settled fills. With the one book, an order ends in a later commit than its cancel, when the keeper's ruling comes, and nothing read ahead for that. Rulings were the ledger's largest branch.
Now a stream's events are read ahead together: orders, their owners and client ids, the cancels that they answer, and the open fills that its steps name. Arrivals, edits and errands were in B-trees that moved values of up to 200 bytes on each insert, and are now in hash tables that give their entries only in order.

**Salts only as bytes.** Each commit's records were copied into a vector of twice the length, with a salt of 144 bytes before each. The loop then walked that about ten times. `Records` leaves the salts out, and the encoder makes each from its index.

## Gains

One seat of the hub ran the old program and two the new, in the same run, with the seats changed for each of three seeds. That was 7,000 actions a second on 6 assets, on three overloaded cores. Figures are new over old, in samples of `perf`. The two changes were in one program, and their branches of the call graph tell them apart.

| | Share before | Three runs | Points of the whole |
|---|---|---|---|
| The ledger, from reading ahead and the tables | 33% | 0.89, 0.94, 0.94 | 2.6 |
| Encoding and hashing, from the salts | 5.6% | 0.72, 0.85, 0.85 | 1.1 |
| The loop's work on a commit, from the salts | 7.6% | 0.87, 0.82, 0.77 | 1.4 |
| Curve arithmetic, as a control | 16% | 1.05, 0.99, 0.99 | |
| **The member** | | **0.931, 0.933, 0.931** | **6.8** |

The other 1.7 points were not traced. A first comparison of two separate runs had given the ledger 0.87, which was too good.

On 40 machines the hub's ledger thread went from 0.30 to 0.34 of a core to 0.26 to 0.28, in runs that differed by other changes too.

The tests that bound a commit's work count looks in hash tables and not in B-trees. So the two largest piles now count 1.3% more.
