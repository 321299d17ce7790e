# The pause of an upgrade from format 7

An upgrade of 2 million offers from format 6 [stopped trade for 98 s](1220-the-one-books-gate.md#the-upgrade). The manual said that a group replays its log and exports twice, and we meant to remove the second time.

**From format 7 there is none.** Release 0.6.0 exported too little, so its helper has to replay and export again, which was 71 s of the 98. `Upgrade::is_signed` asks for that only of format 6. Nothing was changed.

`scripts/time-upgrade` took release 0.7.0 to format 8, with `assets=4` and the profile `timing`. All 16 peers shared three cores of a busy machine, so these are not one peer's times. Each row is one run, in seconds from the agreed time, and the audit passed.

| Offers | In the largest group | Ledgers ended | Rows signed | Working |
|---|---|---|---|---|
| 400,000 | 159,000 | 1.1 to 1.2 | 2.1 to 2.2 | 6.0 to 6.8 |
| 2,000,000 | 800,000 | 1.1 to 1.2 | 2.4 to 4.2 | 13.4 to 14.4 |

Most of the pause comes after the signatures: the new program starts, imports the rows, links, and hears the other groups' notices. A line through the two runs puts about 3 s of that on none of the offers. It was not broken down further.
