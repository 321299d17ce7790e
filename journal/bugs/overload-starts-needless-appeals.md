# An overload still started appeals against partners that were about to answer

**Fixed.** Found by running `an_overload_puts_no_book_down_and_starts_no_appeal` on more seeds than its one. With sweeps, one seed of eight had 17 appeals, and other builds had up to 116. That is why the test flipped with any change. Fifteen appeals took 0.4 s of the hub's time.

**Cause.** An appeal is put off while the partner has yet to acknowledge this group's stance, since one that has would have answered. That is false in two cases:

- The acknowledgement comes by one route, and the answer is still on another. Acknowledgements count in any order, and messages only in turn.
- In a sweep's pair between two groups that are not its home, the partner has yet to get the home's certificate.

**Fix.** A partner whose stream has a gap still owes its answer. In such a pair a group waits while its partner is in reach, as it already did for the home. The latest time for an appeal is unchanged.

**Cost.** Where the home is cut off from one group of a pair, the other now waits for that one's appeal, or until that latest time.

**Tests.** `an_acknowledgement_that_overtakes_its_answer_starts_no_appeal` and `a_sweeps_pair_waits_for_a_partner_that_waits_for_the_home` in `commit`.
