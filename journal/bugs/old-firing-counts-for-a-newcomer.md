# An old firing counted for an asset that joined

**Fixed.** Found by a tester on real peers, at `d4883830`, in two runs of two.

A trader armed a switch for all assets in three founders, and had an offer in an asset that joined later. The switch lapsed in one founder alone, and was then disarmed everywhere. A later arming lapsed in another founder alone. The newcomer ended the trader's offers, though no arming had lapsed in over half of the founders (L9).

**Cause.** `Accounts::count_firing` kept a founder's word until it had a majority, and no founder told a newcomer of a later setting.

**Fix.** A founder says its word again when the switch is next set there, with that time. The newcomer keeps each founder's last lapse, and fires once over half of them share a moment.

| Option | Why not |
|---|---|
| Drop a word once another founder tells of a later arming | If that arming never reached the first founder, and a third is down, the newcomer keeps the offers of a trader who has gone. |
| Count only the words of one arming | A watchdog that dies in the middle of a renewal leaves different armings in different founders. Drafts over HTTP share no session either. |
| A founder takes its word back | It loses a true firing. Three founders fire, one's word is held up, and the trader returns and sets the switch in the other two. |
| **A founder says when its lapse ended** | Chosen. It is the same one message, and the late word still counts. |

**Cost.** One more message to each newcomer after a firing, and none for a renewal. Lapses that have ended are compared by their founders' clocks, so two that are closer than those clocks' error can be misjudged. Lapses that have not ended need no clock.

**What no rule can change.** If a founder is cut off from the newcomer after its word, the newcomer cannot hear that the lapse has ended. Its inputs are then those of a run in which the trader never came back there, in which it must fire. L9 says so.

**Tests.** In `newcomers`, `lapses_in_different_founders_add_up_only_until_the_switch_is_set_there_again`, which fails without the fix, and `a_founders_late_word_counts_with_lapses_that_have_ended_since`, which holds the third option off.
