# A replaced key acts in an asset that has only just joined

**Open,** and only in [the patch that changes keys](README.md). Found by [the design](../../1240-changing-an-accounts-key.md#assets-that-join-later), and shown in the ledger's tests.

**How it shows.** An owner replaces a leaked key in every asset. Another asset joins. Until over half of the founders have reached it,
the old key is still the owner's there, and can spend what the account has. Their word then takes the account back, with its orders and grants, but no payment.

**What is at stake.** Every account starts empty but the reserve, so it is what the owner buys in that time. A tester took a whole supply so,
with no fault, since the reserve was an account whose first key had been replaced. Founders now approve no such asset. That leaves a reserve
whose key is replaced between the approvals and the joining.

**Cause.** A newcomer serves from its first commit, and cannot tell an account that it has yet to hear of from one that has its first key.

**A fix** would have each founder say that it has told all, and the newcomer hold its reserve until over half have, since nobody else has funds before that. That delays every
issuer's first deposit, and needs another way for founders of format 6, which say nothing.
