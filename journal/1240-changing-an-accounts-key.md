# Renouncing, changing and recovering keys

**Not merged.** The code is in [trials/keys](trials/keys/README.md), which lists what it lacks.

## The problem

An account was its key. A lost key lost the funds, and a leaked one worked for good, a reserve's too. A firm's granted key could not
give itself up: after a leak each customer had to come online, while the thief traded for them. This entry was written before the code.
Entry 1241 has what the tests and the measurements then showed.

## One idea for all three

An account keeps its id, which is its first key. A later key signs as a granted key does, in the request's `signer`. So no request, id,
seal, certificate or proof changes its form, and each group decides alone who may sign, as it does for grants.

**What a stranger needs to verify a certificate offline** is therefore what it needed before: the genesis file. The signature shows
which key asked, and the group's certificate shows that the key could, at that height. That was already so for a granted key. A
proof from before a change has the old key's signature and the same certificate, and says nothing that the change undoes.

| Not taken | Why |
|---|---|
| Each request carries a chain of signatures from the first key | It shows that a key once held the account, not that it still does. It would grow every order and every proof, and a recovery has no such chain. |
| An account's id is a hash of its first keys, with the recovery key | It helps only new accounts, and only for the first recovery key. Every payee check would change. |
| Move everything to a new account | It is what users did. It loses a reserve's place, the history, and every payer's address book. |

## Ending orders

| Option | Verdict |
|---|---|
| A stop with a new scope, by signer | One entry for each owner and market. But the book, the audit's book and the checker's would each get a rule, and a thief can fill an owner's share of stops (B4). |
| **An ordinary end for each offer, 1,024 in a commit** | Built. No book changes, and each end waits behind the fence (D10), so it is no quick way out of an offer. A million offers take a thousand commits. |

The key is dead from the commit that answers. A read says whether its orders are still ending, and the clients wait for that.

## Renouncing

The ledger keeps an index from each granted key to its owners. It follows from the grants, so it is in no checkpoint. A renounced key is
refused at once for all owners, by one set. Then 1,024 owners in a commit get an ordinary revocation, with a record in their history.
That record has no id, or the thief's signed request would open the list of the firm's customers. Nobody can grant the key again:
a customer's app would do just that, and so would a grant that a broker has held back.

## A change is a clean slate

A thief who has the key can grant itself another, name itself the recovery key, arm the switch and leave orders. A change that kept
any of those would change nothing. To keep chosen grants, the owner would have to sign their whole rights, since a thief can widen
them, and that is just a new grant. So a change revokes every grant and the recovery key, disarms the switch, refuses what waits, and
ends all orders. A replaced key can never come back, so nothing that it signed ahead can run. A change needs no citation: only the
present key can sign it, so changes order themselves.

## A thief who races the owner

Both hold the same key, and each group takes the first change. So the account can end up split.

| Option | Verdict |
|---|---|
| A majority of founders decides for all | Each change would cost 60 × 60 messages, and stop while half are away. A thief who wins 31 empty assets would get the one with the funds. |
| One home group decides | That group could then take the account in every asset, which breaks the promise that a faulty group takes no other's asset. |
| **First come, in each group** | Built. Winning a group gives a thief only what a transfer there would have, and whatever is paid in later. So the client names each asset that it did not win, and says not to trade into it. |

A change is finished by sending it again. The key that made it may repeat it, and is acknowledged, so `not_authorised` means that another key has won.
A group on format 6 cannot read it. The client says so, and the change is unfinished there until that group upgrades.

## Assets that join later

A newcomer knows nothing of earlier changes. Left so, a leaked key would rule the account there, and an owner who had lost the first
key would buy an asset that it could never sell.

| Option | Verdict |
|---|---|
| The client repeats the change there | It needs the old key, and the thief can be first. |
| The newcomer serves nobody until the founders have told it all | It delays every account, and never ends beside founders of format 6. |
| Founders tell of every change, and their word always overrides | A thief who wins the founders, where the account is empty, takes a newcomer's whole reserve. |
| **Each founder tells of the keys as they were when it admitted the newcomer** | Built. Once over half agree, that overrides whatever the first key has done there. Later changes are the client's to carry, as it now knows of the asset. |

The newcomer's accounts start empty, but for its reserve, so a thief gains only [what is paid in before the word comes](trials/keys/first-key-acts-in-a-newcomer.md). That is seconds, unless half of the
founders are away. One founder's word does nothing, not even a freeze: it would be a way to take another group's asset.

## Passes

A member judged an owner's pass for one question with no look at its ledger, which keeps reads quick and history open while a group is stopped.
It now keeps the set of accounts whose first key is replaced, and sends only those the slow way. A member that is cut off from before a change still serves the old
key the history that it has, which all precedes the change.

## Recovery

Naming a recovery key is a grant, ordered as one (O5), and refusing is its revocation. So there is no new rule of order, a refusal is
never shed under load, and a key that has tried once cannot try again. The change runs by itself when the delay ends, after that commit's
inputs. A second call would need no timer, but an unrefused recovery would then lie armed for years.

It helps with a lost key, not a stolen one: whoever has the key can refuse. That is the price of the firm having no custody.
