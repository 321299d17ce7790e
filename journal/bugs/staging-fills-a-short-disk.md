# Staging an upgrade fills a small disk

**Fixed.**

**Found by** an independent test of the operator's tools.

**How it showed.** `member upgrade` ran out of space, and left its partial copy. Three members stopped, and could not start again.

**Cause.** The copy was removed only if its check failed, and nothing looked at the free space first.

**Fix.** The command refuses a program that would take over half of the free space, and removes the copy after any failure.

**Test.** `only_a_program_of_the_next_format_can_be_staged`.
