# The busiest group's members stopped early under load

**Open, and not traced.** Seen during [a comparison of trial builds](../1053-checks-when-the-block-calls.md).

**How it showed.** In all 24 runs on a quiet machine, at 40,000 and 100,000 actions a second, the busiest group's members stopped early. Their message was lost, so it may have been a crash. Later builds have held at 40,000.

**Tried.** Both rates ran three times each on `325c7de0`, and three times on the base of format 8: 48 peers on 32 quiet cores, 6 s of the standard load with `--own-sealers`. In those 12 runs no member stopped or logged an error, every action was answered, and every audit passed. So the released code does not show it. The trial's probes are the likeliest cause, and were not run again.

**Test.** None.
