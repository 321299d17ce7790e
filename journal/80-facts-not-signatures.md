# Facts, not signatures

## The problem

`verify` checked that each record in a file was signed, and printed it. Hands-on use of the release showed what that allows:
another order's fill at 66,000 pasted beside a limit of 60,000; an ioc for 10 with its fills deleted, shown as "filled: every
leg"; the GRAIN group refusing a BTC/EUR order. The live client did check an answer against its request, but in other code, and it
returned a bool, so every display went back to the raw records and drew its own conclusions.

## What was chosen

One function, `Facts::of`, takes what a group told and what the trader signed, and returns a typed value or the check that failed.
Live answers and files both reduce to its input, and displays take only its output. A later form of answer needs only to build
that input.

## Which request?

A file must hold the request, or it cannot show a limit or tell a whole fill from a part.

| Option | Why not |
|---|---|
| The signed request as the client has it | A trader can sign a second request under the same id, with another limit. |
| Any certified `Admitted` record that lists the id | The release also records a request whose other actions are new, so that second request gets certified too. |
| Every record from the `Admitted` to the receipt, to show that none skipped the id | Up to 256 actions' records in each file. Not built. |
| A ledger change alone | It would leave all of the release's history unprovable. |

For the release's requests, position is enough. One with a single action is recorded only if that action is new. And one that
stands before the receipt must be the one that ran, or the receipt would be earlier still. The first version also demanded the same
commit. Listing the omissions to plant showed that no test could need that, and it went. Just as well: actions that wait for a
fill, added the same day, get their receipts commits later. Under the new rules the ledger marks skipped positions, and position does not matter.

The request costs a fetch, made only when a file is saved: 8 records back from the receipt, then 64, and so on. A refusal that follows
a claim points to no receipt, and at first was saved without its request. That is the commonest refusal, so it now asks the index (83).

## No new file format

The answer lists its fills by place, so the plan was to add each `Filled` record to the file. That doubles its size, and old files would need
a second path. Instead a fill belongs if its claimant is this order, the fills are distinct and as many as listed, and the group took a step
in each before it answered. The last check is for an order that rests and claims again in a later match. So old and new files have one shape.
Removing the request from a file leaves one that verifies and says less: `traded` in place of `filled` or `cancelled`.

## What the tests can find

4,000 seeded splices, drops, repeats and swaps of 19 real answers take a second. The first run of `plant-omissions.sh` removed 28 checks in turn, and
every one was noticed, but only 3 by that random test. The rest guard against records that no sound group makes: one signed by another group,
or an answer that disagrees with its own fills. Shuffling genuine records cannot reach them, so the test file also signs such records itself.

## Status words

Python already used CCXT's `open`, `closed` and `canceled`. Moving the command line to them would have broken scripts for no gain, since
`resting`, `unfilled` and `refused` were true. Only the false word changed: a part-filled ioc is `cancelled`, with the size that filled.
