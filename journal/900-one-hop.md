# One hop from any release

## The problem

Each format's program exported only for the next. With format 7, a disk of format 4 would have drained three times, and every test run would have built three old programs.
Built cold for the tests, each took one to two minutes of a busy 32-core machine. Nothing needed the chain: rows only gain variants, and only `NEWEST + 1` in the export forced each step.

## How the newer program names the format

| Option | Verdict |
|---|---|
| A flag, passed with `exec` | Not built. A restart under an older caller could then sign a second export of one ledger for a lower format, and a liar could keep both. |
| The old program asks its caller's `--version` | The same fault, and staging needs a second way. |
| **A folder, `upgrade/N/`** | Chosen. Staging already makes it. The old program takes the one that is signed, or else the highest, so the format never goes down, and it outlasts a crash. |

The patches for formats 4 and 5 changed for this, about 25 lines each, and format 7 has it built in. [Entry 220](220-rows-between-programs.md) said that a patch never changes. That now holds again, and format 7 should need none.
It also has, built in, what the last two patches had to add: passing over settings that only its caller knows.

A patched program says `+export` in its version, and the new one checks that. A copy of the plain release under the same name would have handed the directory straight back, for ever.

Format 7 had to learn again what format 6 had dropped: `Row::ClocksSince`, and that a market of format 4 has no charts. Rows now stay importable for good.

## What one hop loses

- **A member that missed an upgrade which is not the last.** The chain took it through the format that its group runs. Now it would export for format 7 alone, and wait. So a new program with a disk older than format 6 asks the mates first, and hands the disk to their format's program.
- **Skipping on a running network.** Format 5 does not pass over format 7's hail, so its stream from that group waits until it upgrades. That is safe, but `member upgrade` stages only the next format, and the manual says to stop.

## Tests

`./test` builds release 0.6.0 twice: as it was, since operators run that, and patched. Older formats open from `crates/cli/tests/released/exported`, 1.8 MB for nine networks.
An export names its format, so each new format makes those again. Signing them anew in the test would spare that, but needs the store's checkpoint writer to be public.

Making them failed for four networks at first, since the script wanted all four members' signatures. The spare, whose unpacked disk is in doubt, was left behind by its three mates. It is stored as a latecomer.

`scripts/check-previous` runs the ten tests that need older programs, before a release. They ran in every test run before. Two tests of staging no longer run from format 4 to 5, a step that nothing takes now.
