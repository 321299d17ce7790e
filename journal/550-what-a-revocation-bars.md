# What a revocation bars once its key is granted again

## The problem

A request that a revocation had barred [ran after a new grant](bugs/new-grant-revives-barred-request.md), and an invoice was paid twice. No clock may sort the two (entry 230), so the request's citation must.

## What it must cite

| Option | Result |
|---|---|
| The new grant | Not built. Every new key's running program would be refused once, though nothing was ever revoked. |
| The account's last revocations, worked out for each action | Not built. It needs no state. But a revocation that is no longer kept by itself stands for all keys, so revoking one key would refuse another's orders. |
| The last revocation that may have been of this key, noted when the key is granted | **Chosen.** Eight bytes for a key, and one comparison for an action. |

## How it is refused

`stale_citation` was the first guess. But the libraries sign that again by themselves, which would revive the very payment. It is `not_authorised`, as it would have been had it come a moment earlier. That also [refused sound calls](bugs/python-refused-after-a-new-grant.md), so a request whose stamp is later than the revocation now does get `stale_citation`.

## Cancels

O5 says that a revocation bars every request. O8 says that no cancel is refused for its citation. A cancel that was signed before the revocation has the same bytes as one that was signed after the new grant by a program that has heard nothing since, as one with no lease has not. So both rules cannot hold for it.

At first it ran. To refuse the later one leaves an offer open against its owner's will. To run the earlier one ends an offer that a key which the owner trusts again had asked to end. A setting of the switch is barred, since it could put off a firing.

The bytes are the same only if the earlier signer's clock was ahead, so [the times in the request now decide](bugs/new-grant-revives-a-cancel.md).

## An upgrade

Format 5 exports the revocations of the last day, and the last one for which it had no room. Those give each granted key its height. Orders and named transfers from before an upgrade cannot run after it anyway.
