# A race's loser waited for a sweep that it had not lost to

**Fixed.** It was in no release.

**Found by** the ledger's random runs, where 9 seeds of 60 left a take with no answer.

**Cause.** A take that loses a race waits for the fills that have its offer. To cover [a winner that ends in the same extract](../1201-the-checkers-rare-failures.md), it had begun to count every held fill that the engine did not know. But that table never has a sweep, and a sweep's end tells no race. So the take waited until it gave up, after 4.5 s. That had no timer, so in a quiet group it waited for the next commit.

**Fix.** Sweeps are left out, as they were before. A race that gives up now has a timer, whatever it waits for. The timer alone answered the first seed, after 4.5 s.

**Test.** `market` `random::a_races_loser_is_answered_beside_an_open_sweep`.
