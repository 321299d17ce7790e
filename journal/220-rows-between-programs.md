# Rows between programs

A peer carried a frozen ledger of 11,700 lines and 34 switches, so that it could replay old logs. And a network upgraded only by stopping all its peers by hand.
The [rules](../docs/protocol/upgrades.md) that replace both came from these choices.

| Where the old rules live | |
|---|---|
| In the new program, frozen | Each format adds a ledger. |
| In the new program, as a reader of the old checkpoint | It must know the old tables, and a crashed peer still has a log to replay. |
| **In the old program, which ends its ledger and writes rows** | Chosen. The new program knows one more encoding, and the next format needs only that. |

Format 4 was released without a way to end, so it gets [one patch](../scripts/format-4.patch). The patch is a second copy of the drain and the export, and never changes once released.

| Choice | Why |
|---|---|
| `exec`, and no supervisor | A service manager keeps its process, and nothing else has to run. The old program finds the staged one after any restart. |
| Three signatures on the export | Two would prove the rows true. With three, each given after a sync, two honest members hold them, so one can be lost. |
| Streams keep their numbers | Starting them again would need both groups to switch at one moment. |
| Each format has its own rounds and checkpoint numbers | Nothing that was signed before can be taken for new, with no new field to sign. |
| A drain of at most 8 s, with calls | A fixed wait long enough for an appeal would cost every upgrade 5 s. A group that has no open fill and hears no call leaves after 1 s. |
| 500 ms for the fourth member | Otherwise it often has to fetch rows that it was about to write itself. |

## What failed

- **The patch first kept the staged times in its checkpoints.** A patched member's checkpoint then differed from its released mates', so a group could not restart one member at a time.
  Now the patch stores no time. A member's word travels as an input that the released program ignores, and is said every 5 ms once it is due. The drain begins when three fall in one commit. Format 5 stores the times.
- **A group that started after the others never reached the time.** With no other group on its wire, its time was held back. A member now names *at once* in that case, and only once its own clock has passed the staged time.
- **The import lost the horizon of remembered actions,** so a fate could be forgotten early. The ledger's tests now export each imported ledger again, and compare the rows.
- **No ledger of over about 2 MiB could be imported.** The importer read rows with the decoder of messages, which has a limit on fields. Every stored network was smaller, and the first full benchmark found it.
- **Mutated rows made the importer panic, or ask for 48 GiB.** Only three members together could sign such rows. They are refused now.

## Measured

`scripts/time-upgrade` gives the pause. It runs no load, so its drain is the shortest, and a fill in doubt adds up to 7 s.

One run from format 4, with 1.2 million accounts and 2 million offers in 8 groups. Both programs had the `dev` profile, the disks were in memory, and the machine was shared and busy.

| Group | Offers | Ledger ended | Export signed | Working again |
|---|---|---|---|---|
| The largest | 803,207 | 1.2 s | 4.2 s | 8.0 s |
| The smallest | 68,322 | 1.5 s | 2.6 s | 4.5 s |

The largest group's rows were 45 MB. A member with an empty disk fetched them and worked within 4.3 s.

With the patch, e491091 still passes its own tests of the ledger, the store and the stored logs. Three patched members also switched beside one of the released program, which followed once it was staged.

Three runs of the same on a quiet machine of 32 cores, with thin-LTO release builds and a real disk, gave a longest pause of 2.8, 2.8 and 2.7 s. The largest group ended its ledger
after 1.1 s and had signed its rows after 1.9 to 2.0 s. The smallest worked again after 2.0 to 2.1 s.
