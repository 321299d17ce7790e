# Two replacements drop the auditor

**Fixed.**

**Found by** running a brokerage on format 6.

**How it showed.** After two members had been replaced by the manual's steps, the auditor's `export` was refused as private. No step warned of it, and `status` said nothing.

**Cause.** An auditor needs three members' word. A seat's new holder starts with none, and the manual's `member config` named none. Public accounts were lost in the same way.

**Fix.** `member config --seat` asks the group what is in force, writes that into the new config, and prints it. A peer's status has its own word, and `status` names a member that leaves out what two others allow, from the first such member on.

Letting the ledger keep a seat's word for a config that names nobody was not chosen. An operator who deleted the line of a leaked key would then leave it in force.

**What it costs.** Anyone can learn the auditors' public keys. A group of format 6 does not tell them, so there `member config` only warns.

**Test.** `the_auditor_outlasts_two_replacements_and_status_names_a_member_that_drops_it`.
