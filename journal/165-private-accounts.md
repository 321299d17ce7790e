# Private accounts that cost an order nothing

Anyone who reached a broker could read every account. The aim was to serve an account only to its owner, without adding to the
hottest member's work for each action. [The manual](../docs/privacy.md) has the rules.

## Where to check

| Option | Why not, or why |
|---|---|
| Encrypt each record to its owner | A key agreement for each record, on the order's path. Custodians know the contents anyway. |
| Sign reads, and check them in the ledger | All four members would check each read, and the signature would be stored in the log. |
| Trust the broker to check | The broker is often a rival. |
| Authenticate the session | It binds the reader to the broker, and the custodian is one hop further. |
| **A pass, checked by the one custodian that serves the read** | Chosen. Orders never reach the gate. An owner's read needs no state, and one check is remembered. |

Extracts already hid a commit's other records behind a Merkle path, so no signature or certificate changed, and stored history became private as it was.

A stream has no check of its own. A follower already read its balance every few seconds to notice withheld updates, so that read renews the stream.

The first form of a pass was a bearer token for any question. A custodian that was shown it could have taken it back to the broker and read the owner's other
assets. So a native client signs one question, and an HTTP caller's pass has a secret that the broker takes off.

## Public proofs

`Claimed` records named no account already. The limit of an order was only in records that did.

| Option | Cost |
|---|---|
| A salted hash in place of each account | A hash for each party of each record, and every certificate changes. |
| Split every record into a public and a private leaf | Twice the leaves, also for orders that never trade. |
| **A tape: one more record for 16 trades** | About 37 bytes for each trade in each group. An order that is neither claimed nor trades adds nothing. |

The tape added an eighth to the largest commit of long claims, from 1,042,885 to 1,168,059 bytes, past the 1 MiB that a test holds it to.
So their share of a commit fell from 2,048 offers to 1,792.

## What was left

Nothing is salted. An order's id is a hash of its account and a number, so whoever knows the account and guesses the number can confirm it. Counterparties see each
other's accounts, because the fill's terms are what both groups sign. Hiding those needs one-time accounts, and so a second index in the ledger.

When the simulator first drew private networks, seed 7001009 failed. Its group had forgotten an order, whose key had no grant. The client searched the owner's history, was refused, and asked for ever,
so a caller heard only of a timeout. Ending as `forgotten` passes the seed, but says that nothing filled, which a revoked key cannot know. And a refusal is only brokers' word, so it cannot be an outcome.
It is now a named delay, `private`, as pruned history is. The simulator accepts that only in a private network, for an action of a key with no standing grant.
