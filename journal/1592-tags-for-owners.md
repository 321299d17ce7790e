# Tags for owners

**The problem.** [A keeper sees who owns each bid](bugs/keeper-sees-who-owns-each-bid.md). The plan was to send a keyed tag in place of the owner until a pick, at about 200 lines. **It was tried, and is not in the program.**

## The trial

`trials/tags-for-owners.patch` replaces the owner in each entry by a hash of the owner and the market. `TAG` chooses the form. No key is dealt, and the audit was not taught the tags, so `NO_AUDIT=1` sets its findings aside. The runs are of 115 of the ledger's tests, on orders, edits, stops, sweeps, answers and own offers. One of them calls the audit itself, and fails in both forms.

| Form | Other tests that fail | A resting bid's owner is sent | An ioc's that finds nothing |
|---|---|---|---|
| As it is | 0 | Yes | Yes |
| `sender`: only bids are tagged, as with a key that the keeper lacks | 4 | No | Yes |
| `shared`: asks are tagged with the same key | 0 | No, but see below | Yes |

**With the sender's key** the book cannot tell an owner's bid from a stranger's. All four failures are of that: an order no longer ends at its owner's offer, in a cut or not, and a maker cannot move both quotes past its own spread. The sender's check of each grant (D7) cannot stand in. A bid's claim is granted by the keeper, and a fill that comes back short puts the book down for everyone (D17).

**With a shared key** trading is as before, but each of the keeper's members has the key. It need only hash the accounts that it knows, which are all who hold or have traded the base asset. That would hide bids only from auditors, and only if the key stayed out of the records.

## Why no such tag can work

Whether an ask by Alice ends as a self-trade against a bid depends only on the keeper's ledger and that ask. Each member has the ledger. So it can run a made-up ask by Alice on a copy, and learn whether the bid is hers. That holds for any tag, unless an ask needs something that a member cannot make up.

Two more leaks do not depend on the key:

- **One trade unmasks a tag.** The fill gives the keeper the order's id and its account, and a stop needs one tag for all of an owner's bids. So a maker is hidden only until its first trade.
- **A claim names its taker.** The keeper signs the fill's terms in its first step, and those hold both accounts. Without claims, every purchase takes five commits in place of three.

We had taken this for a change to one field. It is a choice between three things that the book promises: privacy from the keeper, no self-trades, and three commits.

## What is left to try

| Option | What it would cost |
|---|---|
| The trader signs its own tag, made from a secret, into asks and bids | A new field in every client and in requests that are signed elsewhere, and a secret that all of an owner's keys share. An owner could trade with itself by using two. The keeper still links the bids of anyone who also asks in that market. |
| The sender tags each ask for the keeper | Two more commits for every ask, and the sender then sees the asks' owners. |
| A tag for each order, with stops that list their orders | The book no longer sees a self-trade, and a stop of a million bids is no longer one step (D13). |

None was built. Only the last hides a maker that has traded, and none hides a taker.
