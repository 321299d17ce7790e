# KB12: one liar could make `status` hide a cut

**Who found it.** A reading of the design of `status` (entry 187).

**How it showed.** Never on real peers. A cut between two groups is reported only if no member gets a read through, and one member could say that it
had.

**Cause.** The probe believed any extract that named its read.

**Fix.** It verifies each extract, and counts a read only if its own group certified it.

**Cost.** `status` checks three signatures for each read.

**Test.** `a_member_cannot_claim_that_a_read_got_through`.
