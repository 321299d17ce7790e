# A member was ready without history that its one keeper could not read just then

**Who found it.** A lead from an independent test of the operator's tools. It was shown in tests, and not on real peers.

**How it showed.** While the one keeper's archive was slow or away, a wiped member gave that history up at once and said `ready`, the sign to take the next member out.

**Cause.** A failed read for repair gave an empty list, and the donor answered that it lacked the commit.

**Fix.** The store says that the read failed, and the donor passes that on. A member that is not yet ready then asks again every 2 s, for 5 minutes. After that it is ready, `status` lists
what it lacks, and it asks every 20 s.

**Cost.** A liar, or a file that is lost for good, delays readiness by 5 minutes where no other member has that history. With no limit, one such file could keep a whole group from being ready.

**Test.** `a_member_is_not_ready_while_the_one_keeper_cannot_read_what_it_lacks`, and in the store `older_files_move_to_the_archive_and_are_read_and_scrubbed_there`.
