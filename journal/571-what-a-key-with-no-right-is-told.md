# What a key with no right is told

**Problem.** `not_authorised` was read as "nothing was paid" after a named transfer, and as "this key has no orders here" after a stop. Real peers showed both to be false. The options were weighed on paper.

**A named transfer.** A stranger must not learn whether an id has paid, and a payment must never be called refused. So a stranger's answer must be the same either way, and no refusal.

| Option | Verdict |
|---|---|
| "Unknown" only if it has paid | It tells a stranger. |
| The truth for keys that the account remembers | A revoked key would learn of later payments. |
| Each client turns the refusal into "unknown" | Programs on bare HTTP would still be misled. |
| The truth for a key that may read the history, and `retry_too_old` for all others | Chosen. Every released client knows that reason. |

We took the ledger's change to be enough. But Python then waited 9 s and called the group cut off: HTTP left out that refusal's evidence, and such a key may not fetch it.

**A stop over all assets.**

| Option | Verdict |
|---|---|
| Fail on any refusal | Every bot stops at each listing again. |
| Let a revoked key cancel | A leaked key could empty its owner's book for ever. |
| Fail only if the key has orders there | An offer does not keep its signer, and a group holds millions. |
| Another reason for a key that once had a grant | Chosen. Clients pass over only `not_authorised`, so none needs new logic. |

No existing reason would do: clients sign again after `superseded`, and the others say something false. A client of format 5 cannot decode the new one, so it gets no answer to that stop.
The list of revoked keys keeps its bound, but no longer drops one for its age. Once it has overflowed, every unknown key's stop fails, which tells a stranger only that it has.
