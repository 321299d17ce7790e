# A poll by time can skip a trade if two groups' times are far apart

**Fixed.** Found while [dating trades](../236-a-time-in-the-terms.md).

**How it shows.** The payer's group is over 10 minutes ahead of the maker's. The trade is then dated before a watermark that the payer's group has already given, so a poll by time of that asset skips it. A poll by cursor does not.

**Cause.** The maker's group dates a trade after all that the payer's has said, but at most 10 minutes ahead of its own time.

These ways were weighed:

| Way | What it costs |
|---|---|
| No bound | An over-faulted group could date a trade years ahead. Every list by time in the sound asset would then read all history. |
| Hold the watermark to 10 minutes past each partner's last word | A quiet partner would hold back every list. |
| Refuse the claims of a group that is so far ahead | It gives no wrong answer, and is the one to try. But group time never falls, so after a step of a day that group could not take for a day. |

**Fix.** The third. A wrong list is worse than a refusal, and it takes two wrong clocks to move a group's time. The reason given is `group_unreachable`, since format 5's clients could not decode a new one.

**Cost.** That group's orders take nothing until the times are within 10 minutes again. If it is a market's home, offers that cross there wait as long.

**Test.** `a_group_whose_time_is_too_far_ahead_for_a_trades_date_takes_only_once_it_is_not` in `market`, which was an expected failure.
