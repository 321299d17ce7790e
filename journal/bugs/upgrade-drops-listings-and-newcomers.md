# An upgrade lost halts and admissions, and cut newcomers off

**Found by** checking the import against all that format 5 had added. No release met it, since format 4 had no listings.

**How it would show.** A halt, delisting or admission that was on its way at the upgrade never took effect in its receiver. And a founder never again traded with a newcomer that started after the upgrade, or that it admitted only then.

**Cause.** A group dropped every message that came before its sender's notice, as if all were about fills. A notice went only to the groups that were known at the import, and only from a group that had imported.

**Fix.** Listings and admissions count under any format. A newcomer and each group that admits it exchange notices, whatever they know of each other's past.

**Cost.** A newcomer's first fill with a group waits for that exchange.

**Tests.** In the ledger: `a_halt_that_is_on_its_way_at_the_upgrade_still_arrives`, `a_group_that_was_admitted_before_an_upgrade_and_starts_after_it_trades` and `a_founder_that_hears_of_a_newcomer_only_after_the_upgrade_trades_with_it`.
