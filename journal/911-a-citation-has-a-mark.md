# A citation has a mark of its header

## The problem

A citation was a bare height, so a signer could [cite the future](bugs/invented-height-outlives-a-stop.md), and its order then outlived a cancel-all.

## Who must show a mark

An earlier trial asked for one only of an order that needed its citation to pass a stop, to spare released clients.

| Order | Result of that trial |
|---|---|
| Invents a height 10 commits ahead | Stopped, as wanted |
| Signed after the stop, with the mark | Runs, as wanted |
| Signed after the stop by a released client, with none | Stopped, which breaks O8 for four minutes after each stop |
| Invents a height and an admit-by time 400 s ahead | Runs, since the stop is forgotten by then |

So everything that must cite a commit must show its mark. Clients of format 6 can then only cancel, and are told to upgrade.

## Where it goes

| Option | Verdict |
|---|---|
| A sixth form of request, or a new extra | A client would have to learn each group's and broker's format before its first order, in Rust, Python and the page. |
| In the action's random number | It is part of the id, which is fixed before the citation is. A sweep needs one for each payer. |
| **More entries in `seen`, under group numbers that cannot exist** | Chosen. Format 6 decodes them and passes over them, so one request serves both. Only a sweep with over 32 payers is too long for format 6. |

The mark has 32 bits. Only the signer gains by a guess, and each guess is another signed request. It adds 8 bytes to a request.

## How the ledger learns it

Headers were made on the ordering thread, up to 64 commits after the ledger had gone on. A keyed hash of the height would need no table, but no header has room to carry it to clients.
So the executor now makes each header as soon as it has the Merkle root, and tells the ledger its digest. The ordering checks that it follows its own last one.

The ledger keeps four bytes for each commit that is still recent: 190 KB at 200 commits a second. An upgrade carries none, so the last commit of format 6 is taken on trust.
