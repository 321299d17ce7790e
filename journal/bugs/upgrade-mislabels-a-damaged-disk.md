# One bad bit in `identity` barred the upgrade for good

**Found by** an independent test of the operator's tools.

**How it showed.** The new program labelled an older disk as its own, and then failed at every start on its checkpoint. The old one refused the disk as newer.

**Cause.** A directory with a damaged label was taken to be of the program's own format.

**Fix.** From format 6 on, the name of an empty file gives the version again. A directory with a log or a checkpoint, and neither that file nor a label, is older. It is format 5's if it has a chronicle or one of that format's checkpoints. Format 5's patch does the same.

**Cost.** A log that is copied alone into an empty directory now counts as format 4's.

**Tests.** `a_directory_whose_label_is_damaged_keeps_its_format`, and on stored networks `a_damaged_label_and_a_config_with_later_settings_bar_no_upgrade`.
