# Files that stand alone

**Problem.** Three bugs had one cause: what a stranger needs beside the genesis file was added by one client of three, at the last moment.
Of four genuine files from HTTP and Python in an added asset, none verified offline. After handovers, none of the command line's three did.

## A charter whose signers have been replaced

| Option | Verdict |
|---|---|
| Fetch a fresh charter | Not built. A charter is set once in a `Genesis` that threads read with no lock, and lies in the roster file. A renewed file would have to drop its old one, and so change its fingerprint. |
| **Treat its readings as headers of the file** | Built. The vouchers and their check existed. It costs one read for each such reading. |

`CheckedFile::grounds_for_strangers` says what a file needs, and `write` lays it out, for all three clients. Only the asking differs, since Python speaks HTTP.
Its `certificate_file` asks nobody, so the vouchers must be there beforehand. `fetch_fill`, `confirm_certificate` and `prove` get them, and the first fill in an added asset after a handover gets the charters'.
Later fills never wait for that, or one silent founder would slow all trading in the asset.

A file whose voucher cannot be had is still written, since the running network can check it later.

## Rows that older statements lack

A statement now has `request` rows, and older ones must still verify.

| Option | Verdict |
|---|---|
| Tell the layout by whether any such row is there, as for fills in doubt | Whoever deletes them all has a file that verifies and hides who cancelled. |
| A new column, or a mark in the closing note | It can be deleted too. |
| Go by the ledger's rules | Older programs still write statements on an upgraded network. |
| **A mark in the closing read's nonce** | Built. The group certifies it. 80 random bits remain, and an old file has the mark by a chance of 1 in 2^48. |

That did not cover the requests from before a statement's start, since the nonce is chosen before they are found.

| Option | Verdict |
|---|---|
| Fail any marked statement that lacks a request | One made from pruned history would fail. Of two earlier cancel-alls, either could still be deleted. |
| **Close such a statement again, with a hash of those requests in the nonce** | Built. That nonce is not random, so the client checks that its answer is above the first. |
