# Files that outlast their signers

## The problem

After two of a group's members were replaced, a trader's own genuine certificates and statements failed `verify --offline`. Entry 100 had accepted that: only the
running network could tell old history from what retired keys made up since. A trader wants to put a file in a drawer.

## What no design can do

Retired keys can make a file that has the same form, epoch and signers as the genuine one. So the file and the lineage alone cannot tell the two apart, and something
else must: either the verifier has seen the file in time, or the file has gained something since its epoch ended. An unchanged file cannot convince an offline stranger who knows of the handovers.

## Options

| Option | Lasts | Verdict |
|---|---|---|
| Accept old signers with a warning | | Retired keys forge again. |
| Keys that evolve, with old ones erased | For good | It needs the retired member to be honest, and no old disk to exist. |
| The roster lists every old header | For good, for anyone | It grows with history. |
| A handover signs a root over its epoch's headers, and the file gains a path to it | For good, for anyone, after one renewal | The best end state, and not built. The order must keep an accumulator, the ledger must sign its root, and members must serve paths through all history, also pruned. It changes the handover in three clients, and does nothing for epochs that have ended. |
| The verifier lists the files that it has seen confirmed | For good, for that verifier | Built. |
| The file carries the present members' answers to `Header` reads | For anyone, until those members are replaced in turn | Built. It needs no new record or signature. |

The list answers the trader's own need with no step to remember, since saving a file enters it. It holds one hash for each file, over its headers, so a statement that a spreadsheet
has saved again still matches. An entry is made only when another group has confirmed the roster; otherwise a client that was deceived once would believe the forgery for good.

Vouchers answer the stranger. They chain: a renewal asks only about the last vouchers' own headers, so it works after the file's own history has been pruned. A statement of old history
needs one voucher for each commit, because an account's changes name each other by height and not by hash.

One trap: a later voucher can lose its warrant before the header that it names, if other seats signed it. So the check stops at the first header that counts, and does not demand the last.

An answer that was countersigned is in no history, so nobody can vouch for it. It can be listed, but not renewed.

## A claimant's row

`prove claims --claimant` called every claim with no place on the offer "refused", also one that was granted other offers in full. Looking for its kin found two more. An order whose
limit or named offers ruled the offer out was listed as a loser. And in a match, each order was given the place of the whole fill, even if only another had traded with that offer.
An existing test had used just such an order as its example of a late claim.

## Files as people save them

The command tried each kind of file in turn and reported the last failure, so a proof with an added field was "not a certificate file", with an innocent field named. Now the fields
pick the closest kind first. Of 162 variants of a certificate, a proof, a served fill and a statement, 100 gave the expected result and 62 were refused. None was misread. A comment or fence before the JSON and an empty file got a
message about statements, and now get their own. Semicolons and tabs are still refused, with that cause: such files also have decimal commas, where `60,000` has two readings.
