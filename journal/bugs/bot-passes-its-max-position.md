# The example bot passed its position limit

**Fixed.**

**Found by** a tester, with `clients9-bot-passes-its-max-position`.

**How it showed.** A seller took more of the bot's bid while that was being cancelled, and the bot then bid again in full.

**Cause.** It worked out its quotes before the cancel, from a stream that can lag.

**Fix.** It quotes a side only once that side's last quote has ended, and the stream has brought all that this filled. To work the quotes out after the cancel is not enough, since the stream follows the base asset and a bid ends in the other.

**Cost.** One more read for each new quote.

**Test.** Python's `test_a_bot_counts_what_is_taken_while_it_cancels`.
