# A bid that was on its way in a cut pays its own limit

**Partly fixed.** [The judge of races](../1720-turns-through-an-outage.md#the-judge) found it in about 1 of 1,200 with a cut.

**How it showed.** A bid at 101 was sent as a cut began. An ask at 99 came to rest, and a later sale traded at 98, or found nothing. The bid then arrived with its date, so the ask took it at 101. No order of the three explains that.

**Cause.** A late bid had the turn of its escrow, though the book had run without it since.

**Fix.** [It goes behind the last sale that missed it](../1901-no-turn-ahead-of-a-trade.md), as far as it cannot yet have been answered.

**Cost.** A post-only bid in that position now ends as `would_take`, where the ask would have filled it.

**What is open.** A sender can give up on its keeper a little over 2 s after it sent the bid, and grant a sale in between. The bid is then still ahead of that sale. It could refuse all sales while a bid has had no ruling for 2 s, but that would take a slow keeper for one that is gone. `known_issue_a_late_bid_is_ahead_of_a_sale_from_just_before_it_was_saved` in `market` shows it.

**Tests.** `a_bid_on_its_way_goes_behind_a_sale_that_missed_it_unless_it_may_have_had_its_answer` in `book`, and `the_hardest_races_with_faults_are_explained` in `market`.
