# The outside check of format 7

A tester who wrote none of the system listed what its goals and [its manual](../docs/promises.md) promise, recorded what clients sent and got back under faults, and held the record against each promise. The programs were unchanged, and ran as separate processes on four cores of a busy machine. The scripts are not in this repository.

**No run showed a loss, a fork, a split fill or an action that ran twice.** On `61c892ed` the check found four bugs, all on the clients' side. One gave a wrong price, and one kept cancels from running. On `42ec0baf`, which has their fixes, three no longer showed, one was rarer, and a small fifth was found.

## How

Sixteen peers hold four assets with five markets, whose delays for cancels run from 0 to 1,000 ms. Accounts are private.

- **Python.** Eight traders each have two clients with one key, and each client lists four or six brokers. They send limit and market orders, edits that may take, reductions, takes, sweeps, transfers, cancels and cancel-alls, and they read and follow their accounts. Some seal, some quote, one is poor, one uses a granted key, and one lets a dead man's switch fire. An action with a client id is repeated nine times in ten after a failure, and one time in five otherwise. The repeat comes from either client, at once or up to 25 s later.
- **FIX.** Three sessions send limit and market orders, replacements, cancels and mass cancels. They drop their connections, log on with a reset, and send again what had no answer. One has `cancel_on_disconnect`.
- **Faults.** Members and whole groups are killed, paused and cut off, in TCP and UDP. A power cut also undoes pages that were not synced. Only one member of a group ever lies, loses its disk, is restored, has a wrong clock or is replaced. The gateway is killed and frozen, and so are the Python programs.
- **Sites.** Each group is spread over three, 40 ms apart each way.
- **A surge** puts all peers on one core for 28 to 45 s, while eight more traders offer about 2,000 to 4,000 orders a second. Most of those are refused.
- **An upgrade** starts on release 0.6.0. Every member stages the new program, and the groups switch at different times, over 32 to 45 s.

Afterwards an auditor's key reads each group's whole history. A checker, which shares no code with the product, holds the record against that. It uses a broker's JSON for the records, and leaves signatures to the clients, `verify` and `audit`. All clocks are one machine's.

One more run uses [the checker of format 5](461-the-outside-check-of-format-5.md), as ported to the one book. That sends through the HTTP API, and adds grants, revocations, daily limits and account streams.

## The promises

| Promise | What the record must show |
|---|---|
| Assets are conserved | Each balance in each commit is the sum of its trades, fees and transfers. The last balances that clients read add up to the supply, and no escrow is left. |
| No offer fills beyond its size, and an edit counts what has filled | Over the whole chain of edits. An order has one successor. |
| All legs or none | Both groups settle each trade once, on the same terms. No fill both aborts and settles. A fok or sweep is whole. |
| No fill is worse than its limit | Against what the caller asked for. Nobody trades with themselves, and a post-only order never takes. No offer trades after its expiry, but for the hop of D14. |
| A market order keeps to its slippage and cost | It is an ioc with a bounded limit, and its trades and fees stay within its cost. |
| Nothing confirmed is lost, and a group signs one history | Every answer is in the history. The member that lied or lost its disk serves the same chain as another. The audit passes. |
| An action runs once, and only as asked | No Python trader's order or transfer in history lacks a call. One that was told that it never ran has not run by the end. |
| One attempt runs under a client id, and a repeat gets the first answer | Across clients, restarts, surges and the upgrade |
| An answer tells all, and a refusal changes nothing | Its trades, status and sizes are the ledger's. Every escrowed order has an answer. |
| Price, then time | An offer that had its answer before a taker was sent, and was still on offer after that taker's answer, is not passed. |
| Nothing fills after a cancel or a reduction | The answer's filled size is final. |
| A cancel-all ends all earlier orders, and a switch fires on time | Also orders that were called for before it, and arrive after it |
| A read is newer than its question | Balances, orders and lists are states that held during the call. Whole balances show no half of a fill. |
| Streams have no gaps | Each of an account's trades comes once. |
| A private account is served only to its owner | A stranger who asks throughout gets nothing, and an owner is never told `Private`. |
| Anyone can verify a certificate | `verify` on up to ten from each run |
| A fill is pending for at most 10 s | In a surge too. In a group that was cut off, it ends within 10 s of the healing. |
| A group works with one faulty member, and serves takers within 10 s of a surge | Every call then ends in 10 s, and none as overloaded or out of reach. |
| A peer catches up | It is ready within 60 s of each fault. No program stops by itself. |
| FIX loses and repeats nothing | Its fills are exactly the ledger's, CumQty adds up, a ClOrdID runs once, a rejected order never trades, and every request and order gets its last report. |

**The checker can fail.** A record was spoilt in 25 ways, one at a time: half a fill, an extra atom, a fork, a false `never_ran`, a client id that runs twice, a passed offer, a lost FIX fill and so on. It named the right promise each time.

## The runs

Actions are all that the groups admitted, so they include what a liar sends as padding.

### Before the fixes

On `61c892ed`, the checker made 4.7 million checks of about 60 kinds. The last column counts the edits that met the third bug below.

| Run | Actions | Trades | Faults | Edits that failed or took over 10 s |
|---|---|---|---|---|
| No fault | 4,106 | 1,001 | 0 | 0 |
| Short faults of all kinds, two at once | 5,492 | 1,217 | 19 | 5 |
| One faulty member in up to three groups, with handovers | 5,556 | 1,400 | 21 | 144 |
| The same again | 6,134 | 1,544 | 30 | 297 |
| The same between sites | 4,689 | 1,115 | 32 | 55 |
| A liar in every group, with 19 kinds of lie | 7,775 | 1,428 | 37 | 12 |
| Groups away for 30 s, and frozen clients | 4,369 | 761 | 13 | 148 |
| A surge between sites | 28,880 | 8,925 | 1 | 0 |
| The same, with liars and lost members | 31,691 | 12,050 | 12 | 41 |
| An upgrade, with single faults | 4,876 | 879 | 20 | 61 |
| An upgrade, with whole groups killed and cut off | 5,337 | 958 | 24 | 144 |
| An upgrade in a surge | 67,269 | 10,181 | 1 | 36 |
| **All** | **176,174** | **41,459** | **210** | **943** |
| Through the HTTP API, with the older checker | 16,991 | 2,981 | 15 | |

One other time limit was missed. In the third run three reads took 11 to 13 s, while the tester had other networks on the same cores. With the same seed and the cores to itself, the slowest read took 1.6 s.

The longest lock in a surge was 6.3 s, and takers were served again within 10 s of each. In a surge, though, reads took about 10 s at the median, and cancels 2 to 3 s. Five cancels or cancel-alls of 300 got no answer in time between sites, and 23 of 241 during the upgrade, when a group's switch on the one core took about 10 s. Locks lasted past 10 s only while groups were stopped or cut off, for up to 38 s.

### After the fixes

On `42ec0baf`, the checker was unchanged, and made 5.9 million checks. Most runs drew new faults, and shared the cores with one or two others. One run is new.

| Run | Actions | Trades | Faults | Flags |
|---|---|---|---|---|
| No fault | 4,282 | 981 | 0 | |
| Short faults of all kinds, two at once | 6,088 | 1,288 | 24 | |
| One faulty member in up to three groups, with handovers | 6,512 | 1,493 | 29 | |
| The same between sites | 94,710 | 1,040 | 28 | |
| A liar in every group | 7,865 | 1,336 | 36 | |
| Groups away for 30 s, and frozen clients | 3,960 | 686 | 10 | |
| A surge between sites | 26,732 | 8,544 | 1 | |
| The same, with liars and lost members | 67,372 | 16,229 | 15 | One ioc traded 148 ms after its expiry. |
| An upgrade, with single faults | 5,407 | 943 | 20 | |
| An upgrade, with whole groups killed and cut off | 5,192 | 633 | 20 | One order was found by its client id, and later refused. |
| An upgrade in a surge | 60,793 | 8,175 | 1 | |
| Python with only a broker that has no seat, under faults | 4,921 | 978 | 20 | |
| **All** | **293,834** | **42,326** | **204** | |
| Through the HTTP API, with the older checker | 34,305 | 3,179 | 14 | |

Neither flag is a broken promise. An ioc's expiry bounds only its admission (O11). The other order was in escrow and in doubt when it was read, but that read led to the fifth bug below.

No edit failed as before. In the surges, reads still took 9 to 11 s at the median, and cancels about 3 s. Seven of 319 got no answer in time between sites, and 48 of 214 during the upgrade. One lock lasted 10.1 s in that run, where the checker excuses the upgrade.

### After the last fix

One more change then kept a lane of a broker's way from jamming. By reading, it changes only when a broker has room and when it probes. Two runs were repeated with it, and the others were not.

| Run | Actions | Trades | Faults | Flags |
|---|---|---|---|---|
| Short faults of all kinds. A liar sent all but 5,638 of the actions, as padding. | 1,238,177 | 1,249 | 18 | |
| A surge between sites, with liars and lost members | 34,416 | 10,981 | 11 | One ioc traded 271 ms after its expiry, as O11 allows. |

In that surge reads took 10.7 s at the median, and cancels 2.3 s. Five cancels of 138 got no answer in time.

## What was found

Each was then shown by a short script, more than once, and passed with its trigger left out.

| Bug | Promise | How it was found | Its script on `42ec0baf` |
|---|---|---|---|
| [A market order was priced from a watched book of any age](bugs/market-order-is-priced-from-an-old-watch.md), and sold 25% past the best bid | A market order keeps to its slippage | By freezing a client that had streams open | Passes |
| [Behind a broker with no seat, one cut-off or censoring peer blocked every order and cancel](bugs/seatless-broker-keeps-a-session-at-a-bad-peer.md) | A group works with one faulty member | By reading how a session is relayed | Passes: the cancel takes 3 to 4 s |
| [The repeat of an edit failed while one listed broker was down](bugs/repeated-edit-needs-every-broker.md) | A repeat gets the first answer | By the recorded runs | Passes |
| [FIX rejected eight of a basket of ten market orders](bugs/fix-basket-of-market-orders-is-rejected.md), between sites with no fault | They are rejected only if the book cannot be read in a second | By the runs' counts of rejections | **Fails:** 2 of 30 are rejected, or 10 on shared cores |
| [A read of a taker's order names no fill that is in doubt](bugs/read-of-a-taker-names-no-fill-in-doubt.md) | A read lists the undecided fills that it leaves out | By a flag in a recorded run | **Fails** |

The second, third and fifth came with Python's move onto the Rust client. The Python client from before that move passes their scripts. The first recorded runs could not have found the first two, since no trader in them watched a book, or had only one broker.

## What the checker counts and does not fail

- **A repeat of an answered action can be told `not_sent`,** in a surge or an outage. [The manual](../docs/retries.md#client-ids) says that this speaks of one attempt only. None was told `never_ran` in the six runs on `61c892ed` in which that was looked up.
- **Beside a stalled group, in a surge or during the upgrade, an order can miss an offer that crosses it.** In the cases that were read, the book was down, where a gtc rests at once (D17), or a fill that later failed held the offer, which is [a known issue](bugs/order-passes-size-that-comes-back.md). Not all were read. In a surge with no other fault, two iocs got a price one step worse than a bid that stayed, which was not traced. The audit, which runs each book again, passed. So price and time were enforced only 10 s or more after such a fault, and with no sweep under way.
- **An order passes lots that a waiting edit holds, at their own price,** as D12 allows.

## Mistakes of the check

The checker was changed four times after it had flagged a sound record. Nobody else has read those changes.

| It flagged | Why that was wrong |
|---|---|
| A market sale's limit of 3 × 10¹⁵ | That is how an empty book is asked. Only the side of the limit that can cost money is checked now. |
| A FIX order that never ended | Its last status came in an OrderCancelReject. |
| A bid that was passed, though it traded later | A sale is dated a hop after its pick. The offer now counts as gone from that sale's admission. |
| A gtc that rested at a held ask's price | D12 |

The first surge ran with public accounts by mistake, so its stranger was served. One run verified offline after a handover, and got the [documented](bugs/one-handover-stops-an-offline-check.md) "cannot tell". One upgrade was lost, because the script wiped members and did not stage the program again. Those members stopped at the switch, and said what to start. Two early runs, of 9,530 actions, also had public accounts. They showed nothing else, and are not counted above.

## Not checked

- The peak, 60 groups, real machines and real distances. No wait here is a benchmark.
- Races of 300 takers, sweeps over eight groups, and whether a member can read a seal or favours its own seat.
- JavaScript, the page, CCXT, FIX market data and drop copies, and statements and exports.
- Pruned history, full disks, added assets and markets, and partitions of over a minute.
- Changed keys, which are [not in this release](1431-why-keys-are-not-in-format-7.md).
- An upgrade with liars or between sites, and old clients during it.
