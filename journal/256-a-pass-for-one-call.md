# A pass for one call, and passes that can be withdrawn

**Problem.** Python signed one pass for any question, for 20 minutes. After one read of a BTC balance its broker read the EUR history, with a transfer made after the client had closed.
And nothing could end a lasting pass that an owner's key had signed.

## Why Python could not sign as Rust does

Rust talks to a broker message by message, and signs each. Python makes HTTP calls, and the broker turns one call into messages that the caller cannot foresee: a read in each asset, again until the tallies agree; the searches of a proof; a stream's reads and repairs.

| Option | Verdict |
|---|---|
| A lasting pass needs a viewing key, which each client grants itself. This was the plan. | Not built. It takes a commit in each of 60 groups before the first read, and another to revoke. An account gets 64 grants where it has no funds, and 4 a day after that, so a script that starts often would be shut out. A trading key cannot grant, nor can a key that is offline. And while the client runs, the broker still reads all. |
| A list of exact messages | 2 KB for a balance in 60 assets, sent on to each of them, and no way to name a stream's repairs. |
| **A scope for each kind of call** | Built. There are five: a read, a page, a stream, a commit, an order. One function says which messages each needs. Two searches would still show too much, so the custodian trims them: a stream's repair at the change it resumes from, and a search by fill to the claimant's trades. |

A broker leaves the pass off a message that it does not cover. The proofs of fills need none, since a `Filled` record opens them.

My first version broke every read of an account at a broker that also streamed it. The broker's one client marks such a read as following the stream, which a read's pass does not cover.
No test saw it, since nearly all run on test networks. Running Python's other tests once on a private network did.

**Costs.**
- Each new question takes one signature, and one check at the broker and at each custodian. That counts 50 against the broker's rate for fetches, beside 40 for a fetch. A repeat within 30 s reuses the pass.
- The first page of a history takes one more call, since a pass must name its page. With the head read by the broker, the pass would open later changes.
- A stream is subscribed to again each minute.
- No order bears a pass, so a taker's request and answer are as before.

A pass now lasts two minutes, so it is dated by the clocks of the groups that it is for. If a broker refuses one, those groups are asked the time. Lengthening the next pass would have let a liar have a long one for the asking.

**Left.** For those two minutes the broker can repeat the question, and see that balance or stream go on. Rust's passes allow the same for one. A read's nonce cannot prevent it, unless custodians remember nonces.

## Withdrawing

`RevokeKey` of the owner's own key was refused. It now notes a height and a time in the owner's settings. A lasting pass is good after that only if it cites the height, or ends later than any pass from before could.

| Option | Verdict |
|---|---|
| A time of issue in the pass | A signer's clock, or another group's, would order it against the withdrawal. |
| Bar all of the owner's passes for a day | The simplest, but whoever has just had a leak could not read over HTTP. |
| **Cite heights, as grants do (O5)** | Built. `harbourline pass` reads each group once, and waits 2 s at most for one that is away. A pass that is signed offline cites nothing, and is no good for a day after a withdrawal. |

An owner's lasting pass now waits for the ledger, as a granted key's does. A pass for one question does not.
