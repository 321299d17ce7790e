# One program, one set of rules

**Problem.** A peer replayed any release's log itself. That took a frozen copy of the ledger (11,705 lines), 66 named rules, and a branch for each
in the live ledger, the commit engine and the replica. The frozen copy imported the live types in 94 places, so it was not frozen. Ten open bugs gave
"released clients would reject it" as the reason for having no fix.

| Option | For | Against |
|---|---|---|
| Freeze a second copy, for rules 3 and 4 | No new mechanism | About 17,000 more lines, and every change of a shared type touches three ledgers |
| Keep adding switches | Small steps | Format 5 changes ids, stops, claims and closes at once. Each would keep its old path alive, untested by any new run. |
| Convert each disk by itself | No old code at all | Unsafe. Members stop at different commits, and only the old rules can run a log's tail. |
| **Change rules only at a certified checkpoint** | The source knows one ledger | The old program must be at hand once. |

The last was chosen. The entries from 220 on have the switch and the import.

**What went.** The `upgrade` crate; the switches in `market` and `commit`; guarded fills (N1); the cipher of format 2's seals, which only logs held;
the answers to clients of wire 1; and the guesses at what a client of wire 3 meant by its page sizes. A caller of wires 2 to 4 gets the notice that says which
side must upgrade. One of wire 1 gets only TLS's alert that no protocol is shared.

**What stays.** The decoders of old requests, records and certificates, and the auditor's knowledge of which rules a commit ran under. The engine can still
run a fill with a drawn panel or as a mesh, though no home opens one: that goes when the appeals are rebuilt.

**Tests.** About 40 tests ran one scene under rules 3 and under the newest, to show that the old rules failed. They keep their scene and their assertion on the newest.
About 25 ran only old rules, or a change of rules in a running ledger, and went with that code. Some of those also showed that the auditor accepts rare histories of
old rules. The stored networks are now the only check of that.

**A wrong guess.** The test of two full streams was first ported by dropping its ten seconds under rules 3. It then counted 2,651 fills in place of 1, since the
burst's own fills now commit. It asserts one more than before.
