# Checking an old citation

## The problem

[A citation's mark](911-a-citation-has-a-mark.md) was checked for four minutes. A cold key needs longer to sign a grant, so an older citation was taken on trust, and [an invented one](bugs/invented-height-outlives-a-stop.md) only had to wait.

## Options

| Option | Verdict |
|---|---|
| Keep every mark | 70 MB a day at 200 commits a second. |
| Keep the last million | 4 MB in every checkpoint, and a cold key has only 87 minutes at that rate. |
| Keep the mark of each revocation's or setting's commit, and have signers cite exactly that | The signer must learn which commit that is. That is private to the account, and `prepare` has no pass. It also needs a new query, and rows. |
| Keep the mark of a commit when a signer asks, once a second at most | A new query, and a stranger can flush the table in days. |
| **Learn the mark when the request is sent** | Chosen. |

The ledger could already learn an old header: in a `Header` read two members agree on it from their chronicles (T4). It now keeps the marks of the last 4,096 that it has learnt so. Whoever sends a request that was signed elsewhere first reads the header that it cites, if it holds a grant or a disarming, or was signed to wait for over two minutes. That is the Rust client, and so also the HTTP broker that Python, the page and bare HTTP use.
No signer, message or row changes, and a cold key has as long as before.

A citation whose mark the ledger lacks counts as none. So the request still runs if it has nothing to follow, and is otherwise refused.

## The price

- A grant or disarming over HTTP takes one more read.
- A broker that skips the read has a cold key's grant refused, and the key must sign again. So does a flood of 4,096 other `Header` reads between the two.
- An arming from a client of format 6 has no mark. It still renews the switch, and sets one that no other program has. Otherwise it is `superseded`.
- The test of a cold key's grant now makes that read too.

## Tried on real peers

Two grants were held for 280 s of commits, and sent over HTTP. The one that cited its key's revocation ran. The one that had guessed 20 commits ahead was refused as `stale_citation`.

## What it does not close

- [A cancel from a fast clock](bugs/new-grant-revives-a-cancel.md), which cites nothing.
- The last commit of format 6 has no mark, and is taken on trust while it is recent. It precedes everything that format 7 has run.
