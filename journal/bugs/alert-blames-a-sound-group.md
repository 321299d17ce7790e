# Alerts and errors blame the wrong group, or none

**Fixed.** A tester found these while following the guide for operators.

**A sound group was blamed.** With two of EUR's members stopped, the others exported `harbourline_group_answers` as 0 for BTC too, so `GroupDown` paged a sound group's operators (`user7-alert-blames-a-sound-group`). `who_answers` took any failed read for the other group's silence. A peer whose own group does not answer now leaves out the partners that do not. So if two partners are down together, each is named only by its own members and by sound groups. Python's `test_a_member_of_a_group_that_is_down_blames_no_other` failed before that.

**No alert fired when another firm's member was down.** We first tried one on `harbourline_silent`. That rose within two scrapes of a stop, but in an idle group it was still 1 at 13 s after the member had come back, so the alert might blame a sound member. `MemberDown` uses the new `harbourline_down`: the mates that have no link, or have stopped making blocks. The test is Python's `test_a_members_metrics_show_that_a_mate_is_down_until_it_is_back`.

**With a group down, the errors of `statement` and `book` named no group.** The client's timeout has no group in it. It now remembers the groups of the reads that it gives up, and every command names those that have been silent since. That takes no further read, and so no longer. If brokers have refused the read as out of reach, the command tries each group, for 2 s. Python and JavaScript still raise a plain timeout.

**`audit` blamed the opening balances,** then and when only the auditor's key was missing. They are the first thing that it fetches, and any failure got the same advice. It now gives that only if the broker lacks them.

The test of the last two is Python's `test_a_command_that_reads_names_the_group_that_is_down`.
