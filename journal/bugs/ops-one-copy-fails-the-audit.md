# ops-one-copy-fails-the-audit: one stray file made the audit accuse a group

**Who found it.** A second independent test of the operator's tools, with a stand-in for a network share.

**How it showed.** A file of another group in one member's copy failed the audit, beside three whole copies.

**Cause.** Any commit, verified or not, extended the history that the group had to answer for.

**Fix.** Where one of several copies goes on alone, commits that the group did not sign are passed over, with a warning.

**Cost.** Those commits' headers are verified twice.

**Test.** `one_copy_that_goes_on_with_what_the_group_never_signed_accuses_nobody`.

**Tried or considered.** Verifying every copy's headers would cost four times the checks. Two copies that both go on with strays still fail the audit.
