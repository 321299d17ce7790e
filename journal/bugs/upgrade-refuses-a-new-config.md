# A config that the new program wrote barred the upgrade

**Found by** an outside check of format 5.

**How it showed.** The new program accepted `node.toml` and started the old one, which ended on the unknown table `[tuning.memory]`.

**Cause.** Each program refuses settings that it does not know, and both read one file.

**Fix.** An old program that a later one has started passes over unknown settings, since the later one has checked them. That is in both patches.

**Test.** `a_damaged_label_and_a_config_with_later_settings_bar_no_upgrade`.
