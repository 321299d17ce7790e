# The checker's rare failures

With [1200](1200-one-rule-for-crosses.md) in, the suite's runs were repeated side by side on a busy machine, and each failure was traced from its record. No run's seed, load or limits changed.

## Faults of the product

- [An edit was told that its offer had traded](bugs/edit-told-its-offer-had-traded.md).
- **A saved bid came in the very message that had been held up**, so its sender's time in that message was as old as the bid, and [1200](1200-one-rule-for-crosses.md)'s test of lateness saw nothing. Real links deliver such messages; the ledger's test rig dropped them. A keeper now also knows how far ahead each group's clock has been at best, and so how stale a message is. A question that is answered renews that, since clocks drift. Turns still go by each group's own clock, so a sender that is seconds ahead has its saved bids count as that much later.
- [A race's loser was told `offer_gone`](bugs/losers-told-gone-too-soon.md#a-winner-that-ends-in-the-same-extract), with the winner's abort in the same extract.
- [A group was out of reach for want of one acknowledgement](bugs/bare-acknowledgement-has-one-route.md).
- **The member that aborted** ([1033](1033-an-offer-that-closes-on-a-late-word.md#still-open)) had failed a debug assertion, that inputs which wait for their check miss no block. Release builds have none, and the cost was one block's wait. By our reading, `Order::draft` asked twice whether its queue overflowed, and an overdue block of its own, as after an outage, had the queue dealt anew in between. It now asks once. That has no test; it showed once in about 250 runs.
- **The audit failed honest runs**, for a short time, by our own change: an edit from an outage [holds as the book comes up](bugs/place-is-lost.md), a moment before it is told of its fence. We had landed that on the ledger's tests alone. Ten of 42 runs showed it.

## Corrections of the checker, for a second reader

| Check | The record | The rule | The model now | Forged records |
|---|---|---|---|---|
| best offer first | An ioc passed a bid that a waiting edit held. The edit's old offer then ended as a self-trade, so it took nothing. | D12: later orders pass what is held. | It took a holder to end up with its lots. Where a record has the keeper's commits it now asks those, as "no offer is passed" does. | `an_ioc_may_leave_an_offer_only_if_a_waiting_order_holds_it` |
| no receipt lost | A bid closed as expired 31 ms early by its own group's time. The keeper's was past the expiry. | D14: the keeper picks no offer from its expiry on. `the_earlier_clock_ends_a_bid` and the audit have always had this, and D14 now says it. | An order has also expired if its keeper ruled so, in a commit dated from its expiry on. | `an_offer_that_closes_ahead_of_its_expiry_*` |
| answers tell all | An edit was being ended as `contended`, since its old offer's fill was in doubt. The book closed it as `would_take` first. | D12: it does not stay. | It wanted that one cause. Any answer with nothing resting and a reason will do. | `an_edit_that_stays_though_it_counted_*` |
| no offer is passed | An edit ran while its book was down, with picks of its old offer open, and placed nothing. | [946](946-the-books-exact-rules.md): `InDoubt` | It knew that only of edits that were entered again, and owed this one to takers. | `an_edit_is_not_in_the_book_if_*` |
| no offer is passed | Edits from an outage held a bid in their turn. A better bid came later. | D12 | It spent their holds on the best bid of all. In a cross it now spends them on none that is later than the offer in question. | `an_edit_of_an_outage_holds_*` |
| answers tell all | An ask passed a bid of its owner's, which the book had placed for an edit. The sender had answered that edit alone, as unplaced. | D18 | It wanted a close of each listed offer. An edit that was never placed has none, and is as surely over. | `an_answer_may_list_an_edit_*` |

## A run that had nothing to check

Seed 3 trades for 10 s, and kills all peers after about 3. On a slow machine the one session's switch that it had time for was refused as expired, and "the record has nothing to check this on" failed it, twice. The scenes for switches and revocations now go on, for up to 20 s, until one try has worked.

## Starved runs

Some runs broke only limits of time: "pending at most 10 s", "every fill ends", "crossed books clear". In each the median wait was 0.96 to 1.95 s, where it is usually under 0.3, and the checker's own timer had stalled for much of the run. One that was traced had a book down for 21 s after an outage, since no question was answered within 2 s. No fill could have met its deadline then either.

The cause was ours. Linux gives each session one share of the processors, whatever its priority, so eight networks in one session had as much as one compiler. With a session for each network, one of 48 runs failed so, with a median of 0.85 s. They came back when the machine had 450 runnable threads. They match the "crossed for 10 to 12 s" of [1030](1030-checking-the-one-book-from-outside.md), which was seen with 150 runnable threads.

## Where it stands

With all of the above in, 97 of 100 runs passed, about 20 each of seeds 1, 3, 4, 5 and 6, and so did 5 of each calm run. Those that failed broke only limits of time, while the machine had up to 900 runnable threads. That is too few runs to show a rate under 1 in 200: each earlier batch of about 50 had shown something new.
