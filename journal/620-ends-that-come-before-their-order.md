# Ends that come before their order

## The problem

A cancel or reduction acted only on an order that was in the book. So a held-up edit [sold 9 a second after its cancel](bugs/cancelled-edit-trades-later.md), one that waited for funds sold 50 after its reduction to 1, and an order that its reduction had overtaken [rested whole](bugs/reduction-lets-order-trade-on.md).
Except where a trial is named, the options were weighed on paper.

## How the order shrinks

| Option | Verdict |
|---|---|
| Escrow it at the smaller size, or not at all | Every client and the audit check a receipt against the signed size. A cancel would get "nothing to cancel", with no sizes. |
| Escrow it as signed, and run the ends before its first claim | **Chosen.** The records are those of an order that is taken back while it claims, which all clients know. It needs the funds for its full size for that one step. |

An ioc, fok, take or sweep has no size in a book to lower, so it does not run. Its reduction is answered as a cancel, since a refusal must have changed nothing (O10).

The audit had allowed a claiming order to end with no `Closing` only for a reduction. It now allows that for a signed cancel or replacement too, and checks the cause of the close that follows, which it had not.

## When a cancel stops an edit

| Option | Verdict |
|---|---|
| As it arrives | An edit that crosses, followed at once by its cancel, would take nothing even in calm times. An instant exchange would trade. |
| Once its turn has come (J7) | Built first. In a fenced market a slow partner holds up the cancel as long as the edit, which [then still traded](bugs/cancelled-edit-trades-after-a-short-pause.md). |
| Also once it is 250 ms past its delay | **Chosen.** |

## A reduction whose order has yet to come

| Option | Verdict |
|---|---|
| Bar the order | Tried before, and undone: a barred edit leaves the old offer whole. |
| Answer at once, and remember a cap | No answer would be true yet, and the later shrinking would have no action to answer. |
| Wait a few seconds, and then refuse | The order could still come after the refusal. |
| Wait until the order is escrowed, refused, barred or past its admit-by time | **Chosen.** Each answer is final. |

Such a reduction is in a table of its own. As an end under way, it would have made its owner's unfunded orders wait for as long, which is 15 s with the libraries and at most four minutes.
An account with no funds has nothing to replace, so its reduction bars the order and takes no room.

It runs with no delay for cancels, since its order was never on offer.
