# Actions had no fate a minute after an overload

**Found by** runs with liars on a full machine. 32 peers on two cores repeat it, at 10,000 actions a second with a delaying liar in each group: 13,388 actions had no answer 60 s after the load.

**Cause.** The client's table was printed every 10 s. Up to 40,000 requests stood behind its window of follow-ups, which narrows to 8 whenever the group is slow.
A ledger keeps a fate for 20 s, so by their turn they were forgotten. Each then needed a search of its owner's history, and those ended at about 500 actions a second.
That run had the old peers and the old follow-ups. The replayer counts `Forgotten` as no answer, and still does.

**Fix.** [Windows](../310-a-window-before-signing.md) keep most of a surge unsigned. The window of follow-ups is gone: refused and lost requests share one rule, and go as fast as the group answers.

**Test.** `crates/client/tests/crowds.rs`, and `the_fates_of_a_surge_are_asked_no_faster_than_the_group_answers`.

**Run again,** with [the present window](../372-a-window-that-answers-earn.md). 32 peers shared three cores of a full machine for 50 s. Seven quiet groups each had a liar, and a member of the hottest told seven lies in turn. Every audit passed.

| Actions a second | The client | Last outcome after the load | `Forgotten` | Fills unseen |
|---|---|---|---|---|
| 16,000 | Starved, and 17 s late | 25 s | 6,083 at most | 14 of 66,194 |
| 16,000 | The same | Over 60 s, with 102,000 still awaited | 33,571 | 1,278 |
| 12,000 | Also stopped for 38 s | Over 60 s | 106,236, with those still awaited | 27 |
| 12,000 | The same | 46 s | 25,733 | 14 |

In the last run, each of the 403,764 actions that the client called unsent, never run or forgotten was looked for in history. None had a receipt or a close. Each unseen fill was that of an order which had been answered as resting.

**The second cause.** The client had a fifth of a core, so a turn took 600 ms. In each it signed 4,096 actions, and read only 256 frames. Answers lay unread in its sockets, with brokers' word of the crowd.
It took them for lost and sent again, and each repeat's answer needed a fetch. Our wrong guess had been that searches of history were the slow part.

**Fix.** A turn reads up to 1 MiB or 2,048 frames from each broker. One run at 16,000, with the client as starved, then left no action unanswered or forgotten, and no fill unseen. It sent 4,345 copies in place of 297,868.
The test is `a_client_whose_turns_are_long_reads_in_each_all_that_has_come`.

**The third cause.** A broker passes on a resting order's later fill only for some seconds, and by the route that the order took. After a split of 12 s, 117 such fills went unseen.

**Fix.** `Client::late_fills` now reads them from the account's chained history, as Python, FIX and the HTTP streams do. If it cannot, it closes its receivers. While anyone listens, that costs a subscription, and a read every 2 s, for each account and asset with a gtc order open.
The test is `a_late_fill_that_no_broker_passes_on_is_reported_or_the_receiver_is_closed`.
The first version counted a wide sweep's trade twice, and so stopped following an order that was only half filled. A reader found that on real peers.

The core's own `Event::LateFill` is still only what a broker passes on. The replayer counts those, since it cannot follow a million accounts, so it can still report fills as unseen.
That event breaks no promise. The promise to miss no fill is `Client::late_fills`'s. No fill is lost, since each is in its account's history, and no event says that an order has not filled.

**The fourth cause.** In the simulator, clients heard nothing for 40 s after they had sent 5,000 takers. Each then got its true answer, but at about 500 a second.
Their tables showed that the fates came within 0.8 s, and the records behind them took the rest. Those lay in a few large commits. A member read and hashed the whole commit for each fetch, and it rations the bytes that it reads.

**Fix.** A member keeps the large commits that it has just read for 1 s, in up to 32 MiB. All but about 100 answers of a client's 2,500 now come within 0.8 s, where that took 10 s.
The test is `sim` `a_client_that_was_deaf_soon_learns_thousands_of_fates`, which had been an expected failure. The run with liars was not repeated.
