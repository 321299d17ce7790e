# A reader of whole commits counted shared trades twice

**Found by** the recorded load `record-check --private`, whose judge reads whole commits. No release had it.

**How it showed.** The judge counted each trade of a fill with several makers twice, and called thousands of sound answers wrong.

**Cause.** A [share](api-maker-sees-other-makers.md) is a `Filled` record after the whole one. `/v1/commits` gave both the type `filled`, so a program written to format 3's manual would add up both.

**Fix.** There a share has the type `share`. In an account's history it stands in for the whole, and stays `filled`.

**Cost.** None. A program that decodes the records' bytes, as that judge does, must skip shares itself.

**Test.** `api` `a_whole_commit_lists_a_fill_once_and_its_shares_under_another_type`.
