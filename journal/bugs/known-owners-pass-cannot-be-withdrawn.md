# An owner could not withdraw a pass

**Found** when private accounts were built.

**How it showed.** A pass that an owner's key had signed read the account until it ended, up to a day later, whatever the owner did.

**Cause.** A pass ended with its key's grant, and an owner's key has none.

**Fix.** Revoking one's own key withdraws its lasting passes, and closes their streams. See [entry 256](../256-a-pass-for-one-call.md).

A pass that names no account is tried a second time, as a key that the record's owner may have granted. An owner counts as having granted itself, so a withdrawn pass must not get that try.

**Test.** `an_owner_withdraws_its_lasting_passes_and_can_sign_another_at_once` in `peer`, in place of the expected failure.
