# A doctored file passes for one of an older release

**Fixed.**

**Found by** testers, with `liars7-verify-passes-export-without-its-trade` and `ops8-verify-passes-statement-without-its-requests`.

| How it showed | Cause | Fix |
|---|---|---|
| `verify` exited 0 on an export with its watermark taken out and a trade undone. | A file with no watermark was taken for release 0.6's, which counts trades when they settled. | It says `cannot tell`, and exits 1. Nothing signed shows such a file's age. |
| It exited 0 on a statement with no `request` or `switch set` rows, and a plain read as its closing row. | A closing read with no tag made it a file of release 0.5. By reading, so did deleting three columns, or the note of fills in doubt. | Commits show their age: from format 5 a change names its requests. A file with such a commit must have all the rows that this release writes, or `verify` says `cannot tell`. |

**The kind.** A file's own word for its age chose a weaker check.

**Cost.** A true export of release 0.6 or before no longer verifies, and nor does a true statement of release 0.5 that has a cancel-all, an edit or a switch. Make it again, or verify it with the release that made it.

**Tests.** The export's is in `room.rs`, where each certificate in turn is left out. It used to let a file pass that said it dated no trades. The other is `a_statement_without_its_requests_does_not_pass_for_an_older_releases`.
