# Records that pass

## Problem

A read is answered by a certified record, and history kept every record. 200 reads a second of a large account wrote 400 GB a day on each member, and an unfunded key's
refused transfers 185 GB.

## Options

| Idea | Why not |
|---|---|
| Sign readings under a header of their own | One more signature on most commits, and every verifier changes. |
| A second Merkle tree under one record | Every proof of a reading changes form. |
| Members turn unfunded keys away before ordering | The refusal is then not certified, and a seal hides the owner. A buyer who spends at once looks unfunded too. |
| Members drop what they please, and keep the hashes | An auditor could not tell a dropped reading from a hidden transfer. |
| The commit itself names the records that may go | Chosen. |

History then keeps the extract of the other records, with its proof. Nothing about extracts changes, so only code that asks whether a commit is whole had to learn anything.

Readings go before they are written. A refusal cannot, since a repeat is pointed to it until the ledger forgets the action. Saying it again in a new record would give one action two
answers. So the file that holds it is written again once that time has passed, which is about 45 s with a default admit-by time.

Dropping records means hashing the whole commit once more. It is done only where it gains a sixteenth, so a busy group with few reads pays nothing, and keeps them.

The simulator's disk drops nothing, so its audit still checks every reading.

## Left

- A commit's header stays: about 400 bytes, however many reads it answered. Reads that each get a commit of their own still write that much.
- An unfunded key's setting of a switch stays, since the audit needs it if the switch later closes an order. Only 250,000 such keys get room, but they can repeat it.
  Refusing it would fire the switch of a bot that has yet to be paid in that asset. Real changes of keys stay too, and are rationed: 64 grants, then 4 a day, so that daily rotation still works.
- A file that waits to be written again when its peer stops is left as it is.
