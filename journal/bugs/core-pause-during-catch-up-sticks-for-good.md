# A member that caught up slowly under load never finished

**Found by** an independent test of the core (`core-pause-during-catch-up-sticks-for-good`).

**How it showed.** A member came back after a minute, and was paused for 12 s or had a link of 2 Mbit/s. It then stayed at one height, also with no load. One more fault stopped the group.

**Cause.** It held so many blocks that it fetched by pages, whose answers pass over certificates. It executed 1,024 commits past the first that it lacked, and stopped. Later certificates then filled the one list
in which they wait, and it dropped all that came, also the one that it needed. A liar could have filled that list too.

**Fix.** Each sender has its own list, by height, and the highest gives way. While execution waits for certificates, every other paged request asks for those alone, so they do not wait for the last page.

**Cost.** Up to 3,072 certificates are kept for each member, in place of that many in all.

**Test.** `g3_a_member_that_catches_up_slowly_under_load_gets_the_certificates_that_it_missed` in `crates/replica/src/tests/scenarios.rs`.

**Not chosen.** Asking only for certificates meanwhile. A member that has just started signs no header before two full answers, and the group may need its signature.
