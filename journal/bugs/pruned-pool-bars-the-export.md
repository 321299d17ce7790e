# A tiny payment barred the export of all balances

**Found by** an independent test of the operator's tools.

**How it showed.** A stranger paid an idle account 257 satoshi one by one. Once those commits were pruned, `export` failed for any time at which the pool was unshown.

**Cause.** An export undoes the `Pooled` record, and could add back the earlier payments only from their own records.

**Fix.** If those are pruned, it takes the pool less all later payments. Whole commits from the time to the pool prove that there were no others.

**Cost.** Only in that case, the command's memory and the file hold those whole commits. A `verify` of format 5 refuses such a file.

**Test.** `an_export_proves_a_pool_whose_earlier_payments_are_pruned` in `crates/cli/tests/room.rs`.

**Not chosen.** Subtracting only the later payments that the file shows, or giving the pool whatever the supply lacks. Either lets a forger raise one balance and leave out another, and the sum proves an export only while omissions can do nothing but lower it. A height in `Pooled` would change a record that older clients read.
