# Two members waited for a dead outgoing member, though the newcomer had the certificate

**Found by** reading, in an independent test of the core. A test of the replica then showed it.

**How it showed.** A power cut took the certificate of an epoch's last commit from two members. The outgoing member and the fourth stayed down. The newcomer ran and had it, and the group did nothing.

**Cause.** A member [stays linked with the outgoing key](order-outgoing-member-dropped-too-soon.md) until it has that certificate. Only the offer of a checkpoint made it turn to the newcomer.

**Fix.** Once a certificate is 5 s overdue, the seat's two holders get the same turns of 5 s as for such an offer.

**Cost.** An outgoing member that is needed, and was away for over 5 s, may wait 5 s more for its link.

**Test.** `members_that_lack_an_epochs_last_certificate_turn_to_the_newcomer` in `crates/replica/src/tests/handovers.rs`.
