# After the upgrade, a retry of a full-size replacement was called another action

**Found by** an independent test that upgraded real peers of e491091, and then sent every named action again.

**How it showed.** A replacement with `full_size` had run under format 4. Its retry under the same client id got the result `duplicate`, which says that a different action holds the id. Its order was in fact open.

**Cause.** Format 5 added `full_size` to the fingerprint of an action, but the imported fingerprints cover the action alone.

**Fix.** A replacement's fingerprint now has one more byte whether or not it is of full size. So one without that byte can only be imported, and it fits a retry of either kind, as it did under format 4. This needs no new state.

**Test.** `market` `client_ids::a_full_size_replacement_from_format_4_is_known_to_its_retry`.
