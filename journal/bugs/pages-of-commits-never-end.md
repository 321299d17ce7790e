# Pages of commits never end

**Open.** It is a regression since `d9b706dc`.

**Found by** a rerun of earlier bugs' scripts.

**How it showed.** On an idle network with public accounts, a program paged `/v1/commits` until an empty page. It had read 300 pages, where 2 used to do.

**Cause.** Each page orders a read, which makes another commit.

**Fix.** None. [A draft](../trials/no-commit-for-a-page-past-the-end.patch) has not been verified.

**Test.** Only in the draft.
