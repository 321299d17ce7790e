# A cancel by a client id that two orders may have

Each asset has its own client ids, so a bid and an ask may share one. A cancel by that id should then change neither. It should also never be held up. Three fixes in a row had each given up one for the other: [1](bugs/slow-look-up-takes-back-one-of-two-orders.md), [2](bugs/cancel-is-withheld-for-a-silent-group.md).

## What cannot be had

Let the bids' group answer nothing, and the asks' group show an order. A client that did not place it sees the same whether or not there is a bid. So it either withholds the cancel of a lone ask, or ends one of two. Only the length of the wait can be chosen.

But the old code met that choice far more often than it had to.

| Case | Before | Now |
|---|---|---|
| Brokers shed the reads | Both orders ended | A reduction to the largest size asks instead. It changes nothing, and is served as a cancel is. Neither order changes. |
| Only the reads are slow | Waited for them, up to 9 s | The same question is sent after 1 s. |
| A group is silent, and this client placed the one order | Sent after 9 s | Sent after 1 s |
| A group is silent, otherwise | Sent to both after 9 s, so both might end | Sent after 9 s, to the order that was found |

## Options that were not taken

| Option | Why not |
|---|---|
| End every order under the id, with no read | The simplest, and never late. It breaks the promise that neither changes, in a healthy network too. |
| Always ask by the action | Two more signed actions for every cancel, and two more prompts for a signer. |
| Send at once if this client placed the order | A second program with the same key may have placed the other. In a healthy network the reads show that, and cost one round trip. |
| Wait 1 s for everyone | The command line would end one of two beside a group that is only paused. That was the first bug. |

These were judged by reading, and the waits are those of the code.
