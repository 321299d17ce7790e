# `forgotten` did not say that a stop may have run

**Found by** an independent test of load, which asked whether each action that ended as `forgotten` after a surge had truly never run.

**How it showed.** It did not, for orders and cancels. The simulator's surge was run with a `fate_retention_ms` of 1,000, so that 4,133 of its 19,419 actions ended as `forgotten`. Its check of outcomes against the ledgers' records passed.
Longer surges did not finish in the time that they were given, and real peers were not tried.

A cancel-all, a switch or a change of keys leaves no answer in its owner's history, so it ends as `forgotten` even if it ran. Python said so. The message of Rust, HTTP and the command line said only that it "moved nothing", and so did the traders' manual.

**Fix.** Both now say that those three may have run. Each is safe to send again.

**Test.** None is new, since only words changed. Every simulated run checks that a forgotten action left no trace.
