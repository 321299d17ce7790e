# A drop copy gave a fill another ClOrdID than its report

**Found by** an independent test of the clients.

**How it showed.** Around a reduction and a restart, 7 and 9 of 15 copies had the earlier name. A fuzzer also saw the later one.

**Cause.** A reduction renames the ledger's order. The copy used whatever name the trading session had by then, and each reads history at its own pace.

**Fix.** The name goes by the fill's place in history. A session keeps each former name with the record that ended it, and a copy keeps the reductions that it has read first. Having the copy wait was rejected: a trading session that has lost its grant would stop it.

**Cost.** A session keeps up to 300,000 former names.

**Test.** `a_fill_has_the_name_of_its_time_whichever_session_reads_the_reduction_first`.
