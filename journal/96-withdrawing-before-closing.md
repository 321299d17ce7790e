# Withdrawing before closing

A commit closes at most 1,024 offers for expiry or cancel-all, because each costs records, hashes and an account's update. With
400,000 expiring at once, the book showed them for 5 s, and takers behind them ran out of time. After a switch fired on a million,
the ones not yet reached went on trading.

That they must not trade is one test: an offer is dead if a purge of its owner covers its receipt. But a dead offer still lies
in the way. I considered three ways to get it out, and built the last.

- **Filter when reading.** A claim, a best price or a page of the book would each walk past all the dead.
- **Keep sizes by expiry and by owner**, and drop a whole cohort at once. That helps only when the dead share prices, and it taxes every
  placement.
- **Two phases.** Taking an offer out of its book makes no record, so a commit can do many more. Closing follows at the old rate. Reads of a book
  wait for the first phase only.

`cargo run --release -p harbourline-market --example storms`, with a million offers of one account. The build had no LTO, and
the machine was busy; times are the thread's own. A commit withdrew 16,384 here and in the next table.

| | Out of the book after | All closed after | Longest commit |
|---|---|---|---|
| Expiry | 82 ms | 977 commits | 1.8 ms |
| Cancel-all | 328 ms | 977 commits | 6.1 ms |

I had guessed 200 to 400 ns for a withdrawal. Expiry takes about 65, since its offers lie in order in memory. Cancel-all goes by id, which is random.

On 8 real peers, 400,000 offers expired at once ahead of a live one that a trader took every 10 ms. It is one run each, on the same busy machine.

| | The taker's p99 before | In the 6 s from the expiry | Refused, of 620 |
|---|---|---|---|
| Released | 52 ms | 2,036 ms | 38 |
| Two phases | 51 ms | 132 ms | 0 |

Then a switch fired on 999,000 bids of one account, on real peers, while a trader sold into the book every 20 ms. No order sent afterwards met a dead bid, and none was refused. But the
slowest waited 1.5 s, too near its 2 s deadline: each of the 61 commits costs a round as well as its work. With 65,536 a commit it was 1.0 s, on a machine twice as busy, and the longest commit in the
example takes 21 ms. I kept that. Several million dying at once in front of a taker would still abort its fill.

The mark is a spare bit in the byte that held the post-only flag. A field of its own would have taken an offer from 80 bytes to 88, and
the old checkpoints' bool decodes as that byte unchanged.

Until it is closed, a withdrawn offer still holds its escrow, and is still among its owner's open orders.
