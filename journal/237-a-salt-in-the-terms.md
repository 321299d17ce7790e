# A salt in the terms

## Problem

A fill's `Ready` is public and holds the hash of its terms. The tape shows all of those but the accounts, so a stranger picked a trade's buyer and seller out of 50 ([the bug](bugs/kb29-private-records-can-be-guessed.md)).

## Options

| Where the salt comes from | Result |
|---|---|
| The maker's grant | It would change the grant, its relay in a star and the panel's proposal, and a sweep would need several salts. |
| Each trade | No share need drop it, but it costs 17 bytes a trade. |
| The home's Open (chosen) | Every participant already holds the whole Open, and every pledge names its hash. The commit protocol changes in two lines. |
| None, and serve a `Ready` only to the parties | A sweep's commit may have nothing that names a party. |

The salt is a hash of the commit's secret (A9) and the place of the Open. One salt for a commit would let any of its takers test guesses at the others.
A share has none, or one maker could test guesses at the fill's other makers.

A home whose accounts are public has no secret, and adds no salt. It shows the whole terms to anyone anyway.

## Cost

One hash in the home, and 58 bytes a fill: 18 in the Open, and 20 in each group's `Filled`. A certificate grows by 20.

## A trap

The script that showed the bug passed as soon as trades had a time, since its guess had none. The time is on the tape, so that hides nothing. The test builds the true terms, and takes out only the salt.
