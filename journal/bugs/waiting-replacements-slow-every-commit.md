# Waiting replacements slowed every commit

**Found by** an independent test under load.

**How it showed.** One trader had 15,000 replacements wait. From 10 s after its last request, 4 of another's 6 fills aborted. Now all 81 fill, in 50 ms as a rule.

**Cause.** Every commit tries each waiting request again, and each replacement searched the earlier ones for its old order.

**Fix.** Waiting actions are indexed by id. An owner may have 4,096 (B4).

**Cost.** Each commit still tries every waiting request once, which is at most 16,384 tries.

**Test.** In `market`: `piles::waiting_replacements_do_not_search_each_other`.
