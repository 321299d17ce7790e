# The audit did not check the signature of a request that was admitted in part

**Found by** reading the code, while adding a third record that holds a request.

**How it showed.** A history whose group had forged a request, and recorded it as `PartlyAdmitted`, passed the audit. It takes an over-faulted group, which is what an audit is for.

**Cause.** The check of signatures matched `Admitted` alone.

**Fix.** It asks `Record::request`, which knows every such record.

**Test.** `market` `doctored::a_request_that_is_admitted_in_part_is_forged`.
