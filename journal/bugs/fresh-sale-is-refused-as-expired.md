# After one pause, fresh sales were refused as expired

**Fixed.** A tester found it in [the rule for an ask's last moment](../1921-an-asks-last-moment.md), with `book11-fresh-sale-is-refused-as-expired`. No release had it.

**How it showed.** A quiet market's quote group paused for 1.6 s. From then on, every sale with a second to live was `expired`.

**Cause.** An ask must outlive a round trip, and that was the quickest of the last 10 s. On a quiet link one slow answer stands for good, and a refused sale sends nothing that would time it again.

**Fix.** It goes by the link's least round trip. A switch's time goes by the recent one still, so after such a pause one of under 2 s counts as [short](short-switch-waits-as-a-cancel.md) until the link is next used.

**Test.** `one_slow_answer_after_a_lull_does_not_make_a_group_distant` in `commit`.
