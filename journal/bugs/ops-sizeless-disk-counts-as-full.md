# ops-sizeless-disk-counts-as-full: a file system with no size counted as full

**Who found it.** An independent test of the operator's tools.

**How it showed.** On ramfs, two members were short after their first checkpoint, and the group refused orders.

**Cause.** It reports no free space either, and the reserve includes two checkpoints.

**Fix.** With no size there is no reserve.

**Cost.** Such a disk gives no warning before it fills.

**Test.** `a_file_system_with_no_size_is_not_short`.

**Found again, in format 6.** `member upgrade` refused such a disk as full. A reading of every use of `statvfs` found three more: the index never merged its runs there, `status` showed no space left, and so did an archive's figure.
All now go through the store's `Room`, for which no size means "not known". `a_program_can_be_staged_on_a_file_system_that_reports_no_size` and `runs_are_merged_on_a_file_system_that_reports_no_size` failed before.
