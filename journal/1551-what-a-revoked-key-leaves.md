# What a revoked key leaves

Two bugs let a key act after its revocation: [by its sequence numbers](bugs/revoked-key-still-bars-a-program.md), and [by a cancel from a fast clock](bugs/new-grant-revives-a-cancel.md). The options were weighed by reading, and only the chosen ones were built.

## Numbers in another's session

| Option | Why not |
|---|---|
| Mix the signer into the session, as the tester proposed | A session has 32 bits, and the thief chooses its own. With XOR it is solved at once. With a hash, 2^32 tries find one in 63% of cases. Offers from before an upgrade would also lose their session's switch. |
| Put the key in `Serial` | Every offer grows, and the entries that pass between groups change. |
| Order by number only what one key has signed | One client may sign with an owner's key and a granted one. Its order would be `stopped` by its own earlier cancel-all. |
| At a revocation, forget the numbers of all the account's stops | It needs no state, but stops the orders of a program that had no part in it. |
| **A number bars nothing once its key is revoked** | Chosen. Until then a thief can cancel everything anyway. The key is looked up only when an order is about to be refused. |

We took a thief's *offer* with a high number to be safe, since a stop spares nothing that was escrowed at a height which it cites. That was wrong. A quiet client cites nothing newer than its last read, so a tester's offer outlasted the owner's cancel-all (`ledger8-revoked-keys-order-outlasts-cancel-all`).

## A cancel from a fast clock

The bug's file had proved that one of two rules must give, and had chosen to let the old cancel run. It now gives the other way.

| Option | Whose cancel it refuses |
|---|---|
| Refuse the new grant for two minutes, or until the owner signs that it accepts the risk | All of that key's meanwhile, as `not_authorised`, which no program can mend. It breaks programs that revoke and grant at once, and the owner's word needs a new field in every client. |
| **Believe no stamp** | For under two minutes, those of that key which cite nothing since the revocation. They get `stale_citation`, and the refusal is itself the citation that they lack. |

The second refuses only some of the cancels that the first does. Its old drawback was clients of format 6, whose citations have no marks. But such a client can place no order with a key that was granted again either.
A request whose admit-by time was more than the admit window ahead at the revocation still runs. A program with such a clock gets no request admitted when it sends it.
