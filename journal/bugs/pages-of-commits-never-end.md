# Pages of commits never ended

**Fixed.** It was a regression since `d9b706dc`.

**Found by** a rerun of earlier bugs' scripts.

**How it showed.** On an idle network with public accounts, a program paged `/v1/commits` until an empty page. It had read 300 pages, where 2 used to do.

**Cause.** Before it serves such a page, a member has a read ordered, to learn whether accounts are still public (A4). That read made the commit which the page asked for. An auditor's pages did the same.

**Fix.** A member denies at once a commit that it has yet to make. That shows nothing, so it needs no fresh read.

**Test.** `peer` `privacy::asking_for_a_commit_that_is_not_made_yet_does_not_make_it`, which fails without the fix.
