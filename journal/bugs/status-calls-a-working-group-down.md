# `status` calls a working group down

**Fixed.**

**Found by** an independent test of the operator's tools.

**How it showed.** It did so for an added group whose four members had all moved, and for groups of format 4.

**Cause.** The founders sent the added group's handovers, but `survey` tried them before it knew of that group, and dropped them. A peer of another wire counted as one that was not working.

**Fix.** `survey` tries all the handovers again when it learns of a group. For a group of another wire, `status` says that it cannot ask, and names the program that can. It still exits 1, since it has not seen the group work. `member upgrade` names that program too.

**Test.** `status_finds_an_added_group_whose_first_members_have_all_gone` and `status_names_the_program_that_can_ask_a_group_of_format_4`.
