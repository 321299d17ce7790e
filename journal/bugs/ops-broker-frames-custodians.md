# ops-broker-frames-custodians: a broker could have the custodians accused

**Who found it.** An independent test of the operator's tools.

**How it showed.** A proxy withheld one passing `Admitted` record, with a true proof of the rest, and `audit --from` said that the group had done what
nobody signed.

**Cause.** A commit counted as whole with any subset of its passing records missing. A lying member could plant such a commit by repair too.

**Fix.** Of a commit's passing requests and their answers, a whole copy has all or none, which is what thinning leaves.

**Cost.** None.

**Test.** `nobody_can_drop_a_record_that_lasts_or_put_another_in_a_dropped_place`, which allowed it.
