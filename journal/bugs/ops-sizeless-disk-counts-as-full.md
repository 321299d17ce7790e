# ops-sizeless-disk-counts-as-full: a file system with no size counted as full

**Who found it.** An independent test of the operator's tools.

**How it showed.** On ramfs, two members were short after their first checkpoint, and the group refused orders.

**Cause.** It reports no free space either, and the reserve includes two checkpoints.

**Fix.** With no size there is no reserve.

**Cost.** Such a disk gives no warning before it fills.

**Test.** `a_file_system_with_no_size_is_not_short`.
