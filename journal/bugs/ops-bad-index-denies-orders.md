# A damaged index, or one made from a foreign file, denies orders

**Found by** an independent test of the operator's tools, from reading the code. It was not shown on running peers.

**How it could show.** A search finds no commit for an order that history has. On the only member that keeps that history, the order is denied for good.

**Cause.** Index files had no checksum, so a zeroed or shortened one read as having no entry. And the index took any readable history file, even another group's that the scrubber had yet to set aside, and did not index those heights again.

**Fix.** Each 512 bytes of an index file have a checksum, which covers their place and the file's name and size. A file that fails is deleted and made again, and searches that need it get no answer meanwhile.
The index reads history from one file at a time, and checks the signatures of the first commit of each piece. It leaves a foreign file to the scrubber.

**Cost.** Format 3's index files fail the check, so the first start indexes all history again. Until then a search for an old order is not answered. Index files are 1.6% larger.

**Test.** `store` `index::tests::a_damaged_or_older_index_file_denies_nothing_and_is_made_again` and `a_foreign_file_does_not_stand_in_the_index_for_the_commits_that_replace_it`.
