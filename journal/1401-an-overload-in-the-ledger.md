# An overload in the ledger's own rig

**The problem.** One overloaded run on forty machines [failed its audit](bugs/overloaded-run-failed-its-audit.md) with "did otherwise", and its data was gone. No test audited the standard load's chains of edits while fills failed.

**The method.** `jams::edits_are_answered_truly_in_an_overload` in `market` plays 3,000 actions, with nine cancels in ten as edits and three edits in ten that cross. Every few seconds the trips change, up to 3 s, and a group may go deaf. It then audits the whole. A seed takes under a second. The same test was put on the build that had failed.

| Build | Seeds | "Did otherwise" | Other failures |
|---|---|---|---|
| `84e64642`, which failed on the forty | 0 to 499 | 10, the first in seed 43 | 2 |
| `37e06f76` | 0 to 499 | None | 2, from [one false alarm of the audit](bugs/audit-fails-an-edit-that-was-given-up.md) |
| With that fixed | 0 to 1,499 | None | None |

So that build did give this message in an overload, and this one does not. The message comes from one check, of what an edit's answer counts. Three such miscounts were fixed between the two builds. Which of them the ten seeds met was not traced, and nothing can show that the lost run met the same.
