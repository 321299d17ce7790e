# Alerts and errors blame the wrong group, or none

**Partly fixed.** A tester found these while following the guide for operators.

**Fixed.** With two of EUR's members stopped, the others exported `harbourline_group_answers` as 0 for BTC too, so `GroupDown` paged a sound group's operators (`user7-alert-blames-a-sound-group`). `who_answers` took any failed read for the other group's silence. A peer whose own group does not answer now leaves out the partners that do not. So if two partners are down together, each is named only by its own members and by sound groups. Python's `test_a_member_of_a_group_that_is_down_blames_no_other` failed before that.

**Left:**

- No alert fires when another firm's member is down. We tried one on `harbourline_silent`. That rose within two scrapes of a stop, but in an idle group it was still 1 at 13 s after the member had come back, so the alert might blame a sound member. It needs a metric of `Order::is_down`. There is no test.
- With a group down, the errors of `audit`, `statement` and `book` name no group. Python's `known_issue_a_read_of_a_book_names_the_group_that_is_down` shows the last.
- `audit` then blames the opening balances, as it does when only the auditor's key is missing.
