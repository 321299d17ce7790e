# The audit let any long commit pass over some offers

**Found by** a second reading of changes to the audit. No release had it.

**How it showed.** A doctored history served a worse offer at record 1,025 of a commit, and the audit passed it.

**Cause.** A switch can be overdue only after 1,024 have fired in one commit, and the audit may not know when one is due. It tested the record's index, and not the number of firings.

**Fix.** It counts the commit's firings, and the records that history has dropped, which may have been firings.

**Cost.** None. Past that count, such an offer is still left out of the check for good, since a switch that was due has ended it.

**Test.** `audit` `a_long_commit_passes_over_the_offer_of_an_account_whose_switch_is_unknown`.
