# One line for each book

**Decided.** Every entry runs whole, at one moment, and never before an entry ahead of it that touches the same offers. [D10](../docs/protocol/book.md#d10-the-fence) has the rule. It answers [1353](1353-a-second-reading-of-changed-checks.md), and replaces the holds of [1400](1400-waiting-for-a-holder.md).

## The problem

Format 7's book had holds, waits for holders, waits for sweeps and offers set aside. Each had exceptions, to keep rings out, and each exception gave a wrong answer with no fault:

- A sweep [paid 150 while lots stood at 101](bugs/sweep-pays-far-past-free-offers.md), and the audit passed it.
- A stranger [held up a cancel for 19 s](bugs/stranger-holds-up-a-cancel.md), and bought the offer.
- The [later of two offers](bugs/later-offer-at-one-price-trades-first.md) traded first.

The judge of races needed two exceptions. With strangers' failing sweeps added, it could not explain 104 races of 5,000 even with those. And the waits were written four times: in the book, the audit, the checker and the naive book.

## The options

A trial tried these as switches, in the ledger's rig with made-up time. The load has 60 assets, 40,000 actions a second, commits of 40 ms and trips of 50 to 90 ms. Waits are p50/p99 in ms.

| Option | What it cost |
|---|---|
| Format 7 | Takers 268/391 |
| **The line** | Takers 272/469 |
| Strict turns: a sweep dies if any order waits | With 138 sweeps a second at the best prices, 755 of 1,378 were refused. |
| Each sale waits for the sender's word | Takers 316/532, and an edit still needs two places. |
| Refuse whenever lots are in doubt | 15% of takers were refused, and 37% in the hottest market. |
| Sweeps go on passing 5% | Leaves the wrong prices, for sweeps. |
| Sweeps pass nothing, even at one price | 720 of 1,378 were refused, and 16 of 137 at 14 a second. |

The trial also let a fok that could never fill be refused out of its turn. Five races of 3,000 then had no explanation, so the scan has no such short cut.

## From the trial to the book

| The trial | The book | Why |
|---|---|---|
| Scanned the whole line again for each sweep, and each end of one | A change makes the line *stale*, and new entries queue until a scan is allowed: at a new time, at a fence, and at the two points of a commit where books are tended. | The trades are the same, and entries still run in their commit. Going on with stale marks was rejected, since an order could then rest ahead of an earlier one. |
| A waiting stop marked each of its owner's offers | It marks the owner. | An owner may have a million. |
| Planned each waiter in full | Past 8,192 looks a side is *blurred*: all of it counts as touched. So it is behind an order that meets a waiting stop's offer, or over 1,024 offers. | A scan that runs nothing then fits in one commit. Otherwise staggered expiries could restart it for ever, and the keeper would never hear the fence. |
| Was to count edits against the 4,096 that may wait | They do not count. | Behind a blur each costs a constant. If they counted, one trader's burst would have all takers refused. |
| An edit lost its turn to its owner's own later cancel | Only to an order for its old offer, or to an earlier entry for that offer | The later cancel is behind it anyway. |
| A lone sweep passed older offers at its price | It waits. | It can be in no ring. |

## What it costs as built

With the same load, takers wait 273/477 ms, against format 7's 268/391, and none is `contended`. Sweeps cost more, since takers wait for their picks. In the hottest market takers wait 291/511 ms with no sweeps, 492/909 with 14 a second, and 711/1,602 with 141. Real peers were not measured.

The judge has no exceptions now, and explains all of 100,000 plain races with the audit on. In 114 of them an edit is `contended`.

## The audit

The audit and the checker run a plain book in the order of the `Released` moves, and know nothing of marks. They check that no entry took or ended what an earlier waiting order would take if it ran now. The keeper states when an edit has, keeps or loses its turn (`Waits`), and when it may not take (the new move `Barred`). Format 7's copy is in `audit/src/book/format_7`.

Running the line with that audit on, for the first time, showed three mistakes:

1. **A sweep could pick the own offer at which a waiting order would stop.** That order then went further than it had marked. It now marks that offer too.
2. **The audit judged an edit's place when the edit ran.** But the book settles that when the edit's fence passes, and a later order's reach can grow in between. A trader could have made an honest history fail so. The keeper now says when an edit keeps its turn, and the audit judges it then.
3. [An order that met its owner's offer](1511-a-self-trade-ends-the-newer-order.md#a-maker-that-moves-both-quotes) took its owner's cancels to the back of the line.

The audit holds each pick against the first 64 waiting orders of that side, one at a time. So it would miss a theft that only several of them together would feel.

## What is still wrong

- A sweep of several books can [pass an older offer at its price](bugs/sweep-passes-an-older-offer-at-its-price.md).
- [Of two edits that each want the other's old offer](bugs/edit-is-kept-from-taking.md), one loses.
- An order can [expire in the line](bugs/order-expires-in-the-line.md).
- An edit can [lose its turn at a healing](bugs/edit-loses-its-turn-at-a-healing.md), which format 7 got right.
- A sweep that is stuck in a partition has takers on its side refused as `contended` until it ends. That is reasoned.
