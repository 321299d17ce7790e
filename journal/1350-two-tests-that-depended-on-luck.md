# Two tests that depended on luck

Both failed a CI run, and both turned out to assume something that the manual denies. Neither's limits, load or seed changed.

## Python's upgrade

`test_a_client_trades_before_and_after_an_upgrade` passed 33 runs of 33 on a busy machine. With a taker every 100 ms beside it, 3 runs of 15 failed.

Our first guess was a taker that comes before the new book is up. That was wrong: such an order waits, and every one that was sent after the network was ready filled.

The fixture staged a time in the past at one member after another, and each staging copies 140 MB. A group switches as soon as three members name the time. So the fourth raced with its own group:

| The fourth was staged | What happened |
|---|---|
| After its ledger had ended | The peer stopped with "no program is staged here", as the manual says, and the test waited for it in vain. |
| While it was switching | `member upgrade` failed with "No such file or directory", though the peer upgraded. |

An operator names a time that leaves room for all four. The fixture now stages the fourth first, for a far time, so that it has the program and follows its group. 18 runs of 18 passed with the extra takers.

That was not enough. In a later run a fourth member with the far time ended its ledger, and had not upgraded two minutes later. [That is a fault of release 0.6.0](bugs/member-with-another-time-stays-behind.md). So the fixture gives the fourth the past time too, after its mates, and allows that command to find the upgrade done. 12 runs of 12 then passed.

The suite also left up to 16 GB of preallocated logs behind. A run that passes now deletes them.

## A repeated edit whose old order is pruned

`pruning_ends_a_resumption_*` wanted such a repeat to say `repeat`. It failed 14 runs of 24 on a busy machine, with `pruned`.

[That is the rule](bugs/edit-of-a-replacement-passes-for-a-repeat.md#with-no-fee-expiry-or-time-in-force): a command that leaves out a term cannot show that it is the same edit, once the old order's terms are gone. The test was older than the rule. By our reading it passed when the repeat came while the old order was still closing, so that its terms could be read from the ledger.

Both answers name the first try's order, and the test still demands that. It now allows `pruned` for the two commands that leave terms out, and has a third that gives every term and must say `repeat`. It also checks that each first try rests whole. 9 runs of 9 passed.
