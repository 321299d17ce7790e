# Alerts and errors blame the wrong group, or none

**Partly fixed.** A tester found these while following the guide for operators.

**Fixed.** With two of EUR's members stopped, the others exported `harbourline_group_answers` as 0 for BTC too, so `GroupDown` paged a sound group's operators (`user7-alert-blames-a-sound-group`). `who_answers` took any failed read for the other group's silence. A peer whose own group does not answer now leaves out the partners that do not. So if two partners are down together, each is named only by its own members and by sound groups. Python's `test_a_member_of_a_group_that_is_down_blames_no_other` failed before that.

**Left,** with no test:

- No alert fires when another firm's member is down.
- With a group down, the errors of `audit`, `statement` and `book` name no group.
- `audit` then blames the opening balances, as it does when only the auditor's key is missing.
