# ops-thin-link-never-gets-history, ops-ready-without-history-on-thin-link: repair did not fit a thin link

**Who found it.** An independent test of the operator's tools.

**How it showed.** A wiped member behind 500 kbit/s filled its link for good, and never took a commit. At 1 Mbit/s, with one keeper, it gave up and said `ready`. The
operator then wiped that keeper, and the old history was gone.

**Cause.** A page was always 512 KiB, the wait for it 2 to 8 s, and a late answer was dropped and counted as a miss. After two misses of the only holder, the heights were given up.

**Fix.** The asker names the size of each page, and fits it and the wait to each member's answers (`history/repair/pace.rs`). A late answer undoes the misses while the wait can
still grow, which is up to 16 s. Parts of a large commit are kept over a miss, and a member that sends them gives way to the others after 20 s.

**Cost.** Four small pages come before the first full one. A liar that claims history which no other member has can keep a newcomer from being ready for longer: minutes with late
answers, and many hours with small parts of a commit that does not exist. A keeper that takes over 14 s for its first answer is still given up, and asked again 20 s later.

**Test.** `history_is_repaired_over_a_thin_link` and `a_member_is_not_ready_without_history_that_one_slow_member_gives`.
