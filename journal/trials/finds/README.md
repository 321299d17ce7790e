# Testers' scripts

Each script starts real peers, and exits 1 while its bug shows. With `--control` it leaves the trigger out, and passes. Its docstring has the promise, the trigger and the cause, and the file of its bug in [the list](../../bugs/README.md) names it.

They are records, and no test runs them. They import the testers' harness, `lib`, which is not in this repository. `HARBOURLINE` names the program.

- Names with an 8 were found on release 0.7.0 or on format 8 as it grew. Those with a 7 are ports of earlier scripts.
- `ops7-damaged-export-*`, the other `ops7-*` that upgrade, `ops8-tidied-*` and `ledger9-unreadable-*` upgrade from format 7 to 8. In the harness's `ops7_upgrade.py`, that takes the default format 7, and a wait for rules 8.
- `spare-killed-after-a-pause` prints figures for [1760](../../1760-coming-back-under-load.md), and gives no verdict.
- `record8_*.py` are a rough load and checker, and give no verdict.
- `record9-check` and `record9_*.py` record every kind of request under faults, and judge the record by format 8's rules. [A second reader](../../1841-a-second-reading-of-the-recorded-load.md) has judged their excuses.
- `record10-check` and `record10_*` succeed them, and add FIX, JavaScript and the page. They have had [a second reading](../../2041-a-second-reading-of-the-last-checker.md) too.

## What a second reader found in the judge of `record7-check`

No promise backs these excuses:

1. A fault in any group, even an unrelated one, excuses a stall, a crossed book or a late switch. Four records were judged again with only related faults excused, and showed no breach.
2. A bare `duplicate` is excused as pruned while one member still has the answer.
3. A bare `duplicate` of a cancel or a setting is excused after 20 s, though its id holds for 60 s.
4. Any edit or quote may close as `contended` at any time.
5. `insufficient_funds` is judged only for rich accounts, and `not_authorised`, `retry_too_old` and `refused_meanwhile` not at all.

It also flags wrongly: `unknown_client_id` ignores the asset, and a switch's 10 s ignore an outage of its own group.
