# The busiest group's members stopped early under load

**Open, and not traced.** Seen during [a comparison of trial builds](../1053-checks-when-the-block-calls.md).

**How it showed.** In all 24 runs on a quiet machine, at 40,000 and 100,000 actions a second, the busiest group's members stopped early. Their message was lost, so it may have been a crash. Later builds have held at 40,000.

**Next.** Run both rates on a quiet machine with `--own-sealers`, and keep the logs.

**Test.** None.
