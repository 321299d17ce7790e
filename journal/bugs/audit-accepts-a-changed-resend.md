# The audit passed a message that changed when it was resent

**Found by** a reading of the code.

**How it showed.** If a message had a witness with several handovers, any message with abridged witnesses passed as its resend, even one with the other outcome.

**Cause.** The [fix that allows abridged resends](ledger-upgrade-fails-audit-on-resent-witness.md) compared nothing but the kind of their witnesses.

**Fix.** The rest of the message must be the same. Each witness must have the header of one that the first had, in order, and the same records or none.

**Cost.** 16 bytes for each witness of a stream's recent messages.

**Test.** `audit` `doctored::a_message_may_be_resent_with_its_witnesses_abridged_and_not_otherwise_changed`.
