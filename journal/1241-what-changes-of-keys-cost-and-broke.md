# What changes of keys cost, and what a tester found

**Not merged.** The code is in [trials/keys](trials/keys/README.md), which lists what it lacks.

Entry 1240 has the design.

## Cost

Instructions inside the ledger, by callgrind on the market's `load` example, in the dev profile:
`assets=4,traders=2000,resting=2000,rate=4000,seconds=4,seed=7`, which is 16,593 actions and 3,612 fills.

| Ledger | Instructions | Against the first |
|---|---|---|
| Before | 1,076.6 million | |
| After, while no account in the group has changed its key | 1,078.3 million | +0.16% |
| After, with that short cut taken out, as once any has | 1,082.0 million | +0.50% |

The load has no granted keys. A granted key's order makes up to three such look-ups where an owner's makes one, all of an account that is in the cache by then.
The gate's look at its set was not counted. Nor was the index from keys to owners, which has one entry of 36 bytes for each grant.

## What a tester found

All three were on real peers, and all lay where keys meet an asset that joins, or a key has two parts.

| Find | Cause | Fix |
|---|---|---|
| A recovery key that had been refused took the account in a newcomer | One founder's word came after the refusal, and the command had skipped the newcomer, which showed no recovery key yet. | A founder takes its word back, and the command revokes everywhere. The command alone would have left the hole to any client that cannot reach the newcomer. |
| A replaced key took a new asset's whole supply, with no fault | I had accepted the time before the founders' word because accounts start empty. The reserve does not. | Founders approve no asset whose reserve has a later key. [The rest is open](trials/keys/first-key-acts-in-a-newcomer.md). |
| A replaced first key wrote a row in its old account, by renouncing | A key's own state lives in the account that has its id. | No row. History keeps the request all the same, for the audit. |

It also saw that an old key's switch for a session outlived a change. Those now end too.

My first form of taking a word back did so whenever a founder lost the recovery key. A finished recovery loses it too, so that would have ended the same
recovery in a newcomer where it was due later, with the owner's key lost for good. Reading found that before any test.

## Left as it is

- A renounced key can be granted in an asset that joins later, until it renounces there too.
- Once 250,000 accounts with less than a bond have settings in a group, an account with none of that asset cannot change its key there. Nor can a thief.
- No client stops a trader from buying an asset in which its change is unfinished. `key rotate` fails and says so, and `key status` warns.
- The outside checker decodes the new actions, but its traders send none. Nor do the simulator's. The ledger's seeded test does, against the audit: 120 seeds passed.
