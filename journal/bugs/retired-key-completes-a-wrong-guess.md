# A liar and a retired key certify a wrong guess

**It is open.** No fix has been tried.

**Found by** a reading of T2 beside R5. It has been shown on replicas in a test, and not on running peers.

**How it shows.** A member signs two blocks for one round, so a sound member signs a header that is then not decided (R5). One seat is handed over.
A lying member adds its own signature and the retired key's. The header verifies, and a roster that knows the handover takes it for `Present`, which is all that clients, `verify` and other groups' ledgers ask.
The group never has two faults at once. The forger cannot choose the records: they are what the round would have given.

**Cause.** T2 asks for two present signers, so that one is honest. R5 needs two honest signers, since one may have guessed wrong.

**Why it stays.** The signatures are those of a true header that the outgoing member signed. Asking for three present signers would refuse those too.
One handover would then spoil answers, stream messages and saved files, and T5 lets a group that is cut off have one because it spoils nothing.
Early signatures of a kind of their own, which count only with three present signers, would change the certificate's format.

**Test.** `replica` `known_issue_a_liar_and_a_retired_key_certify_a_wrong_guess` is expected to fail.
