# The audit failed on a message that was resent after the upgrade

**Found by** an independent test of the fixes to the panel (`ledger-upgrade-fails-audit-on-resent-witness`). No release had it.

**How it showed.** A group with two handovers had an unacknowledged Decided at the upgrade. From then on `audit` said that the message "changed when it was resent". Balances were right.

**Cause.** Rules 4 [abridge such a message](panel-oversize-decision-splits-a-sweep.md) when they say it again. The audit wanted the same bytes.

**Fix.** A message that first had a witness with all its handovers may come again with abridged ones.

**Cost.** The audit does not compare the rest of that one message.

**Test.** `audit` `a_message_may_be_resent_with_its_witnesses_abridged_and_not_otherwise_changed`.
