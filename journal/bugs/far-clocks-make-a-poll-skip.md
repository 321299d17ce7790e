# A poll by time can skip a trade if two groups' times are far apart

**Open.** Found while [dating trades](../236-a-time-in-the-terms.md).

**How it shows.** The payer's group is over 10 minutes ahead of the maker's. The trade is then dated before a watermark that the payer's group has already given, so a poll by time of that asset skips it. A poll by cursor does not.

**Cause.** The maker's group dates a trade after all that the payer's has said, but at most 10 minutes ahead of its own time.

These ways were weighed, and none was built:

| Way | What it costs |
|---|---|
| No bound | An over-faulted group could date a trade years ahead. Every list by time in the sound asset would then read all history. |
| Hold the watermark to 10 minutes past each partner's last word | A quiet partner would hold back every list. |
| Refuse the claims of a group that is so far ahead | It gives no wrong answer, and is the one to try. But group time never falls, so after a step of a day that group could not take for a day. |

**Test.** `known_issue_a_poll_skips_a_trade_if_two_groups_times_are_over_ten_minutes_apart` in `market` is expected to fail.
