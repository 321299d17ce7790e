# Counts that nobody can thin

## Problem

Whoever made a file could leave out [an offer's last refused claims](bugs/kb7-last-claims-of-an-ended-offer.md), or [an account's signed requests](bugs/clients-liar-thins-a-statement.md). Nothing signed said how many there were.

## Claims

| Option | Result |
|---|---|
| Name the last claim in the `Gone` entry | About 8 bytes, in a record that is gossiped to every broker. Proofs do not hold that record, so a forger would drop it and call the offer old. |
| Count the places in the records that already end a proof (chosen) | Three bytes in `Closed`, and two in an offer's last entry on the tape. |

A count of places is enough, since a queued claim always gets a second record before the end. An offer that is used up has no `Closed`. Its last trade has a time, which shows that the offer is new, and the verifier then demands the tape's entry.
A gtc that is closed while it still takes ends with a `Completed`, whose reason shows the same.

The auditor's new check failed 26 ledger tests at first. It had ignored the refusals that follow an offer's last trade, which are the very records in question.

## Requests

| Option | Result |
|---|---|
| Each action's first record points to its request | About 6 bytes an action, in four kinds of record. A statement must fetch and carry a further certificate for each action that waited, and that commit may be pruned. |
| Count requests in the account's change | A forger could swap in a request that history is about to drop. |
| Repeat the request when its action has its effect | No fetch, but some 200 bytes for each cancel in a market with a delay. |
| The change lists their indices, and a request that goes on makes a change (chosen) | Three bytes for a request, however many actions it has. One whose actions all wait adds a change of about 60. |

Waiting must not open an account, since anyone can make an order wait for nothing (O13). So a request whose owner has no account yet is kept, and repeated with its first change. That is a new trader who sells what it has just bought.
A stranger's request makes no change, or anyone could lengthen another's history.

A change also states the balance, which holds any small payments that the history has yet to show (O15). The first try forgot those, and an audit after a flood of dust failed. An owner's request now shows its pool.

## Cost

On a private network an offer's records grow from 380 to 383 bytes, and a cancel's from 464 to 470 with no delay. No commit or message is added between groups. A subscriber gets one more update for a request that waits.
`prove` no longer asks all four members for later claims, nor `statement` two members for requests, except in history from before format 5.

## Limits

That history has no counts. `verify` says under `not shown` what such a file may lack.
