# Totals for a huge order

## The problem

An ioc goes on in fills of 1,024 trades, and its answer carried every one with its certificate. The broker's API held
them decoded, as JSON values and as text, and laid them out on the thread that serves all orders.

## Choices

None of the others was built.

| Option | Why, or why not |
|---|---|
| Lay the answer out on another thread | Frees the other customers, but not the memory, and every client must still take it all before it knows anything. |
| Answer with `Completed` alone | It has the size but not the cost or the fee, so the trader could not tell its balance or check its limit. |
| Have the broker sum the fills | The sums would be only the broker's word, and it would still fetch everything. |
| **The ledger sums them, in the order's `Effects` record** | The answer is two records whatever the order's size. The auditor checks the sums against the trades. |

It starts at 8 fills, so an ioc of up to 7,168 trades is answered as before. The price: the totals are signed by the
paying group alone, where a fill's certificate binds both groups. `verify` says so, and the certificates can be fetched.

A batch of 256 iocs of 1,000 trades each has no totals, and would be as large. So one HTTP answer lists 8,192 trades
at most, and names the other fills in `missing`, which programs already had to handle. The broker still holds such a
batch's fills while it answers.

## Figures

`bench/ioc.js`, one run each on a shared machine at a load of about 45 on 32 cores. The new build was a development
build, the old a release build. Memory is the peak of the broker's process, which is also a member holding the offers;
beside it is another member of that group.

| Offers | Another trader's longest wait, before | After | Broker and member, before | After |
|---|---|---|---|---|
| 100,000 | 1,823 ms | 87 ms | 811 and 179 MB | 241 and 150 MB |
| 300,000 | 4,579 ms | 75 ms | 1,929 and 256 MB | 426 and 237 MB |
| 500,000, with three times `dev`'s BTC | not run | 84 ms | not run | 505 and 317 MB |

At 500,000 the answer came after 11.9 s, and the broker had 326 MB before the ioc was sent.
