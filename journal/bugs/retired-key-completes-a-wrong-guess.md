# A liar and a retired key certify a wrong guess

**Found by** a reading of T2 beside R5. It has been shown on replicas in a test, and not on running peers.

**How it showed.** A member signs two blocks for one round, so a sound member signs a header that is then not decided (R5). One seat is handed over.
A lying member adds its own signature and the retired key's. The header verifies, and a roster that knows the handover takes it for `Present`, which is all that clients, `verify` and other groups' ledgers ask.
The group never has two faults at once. The forger cannot choose the records: they are what the round would have given.

**Cause.** T2 asks for two present signers, so that one is honest. R5 needs two honest signers, since one may have guessed wrong.

**Fix.** Members sign only decided headers (entry 250). For the guesses that formats 2 to 4 gave, a header now counts by its signatures only while all three signers hold their seats (entry 252).

**Cost.** A third exchange in each commit without seals.

**Test.** `replica` `r1_in_one_room_a_sound_member_signs_only_decided_headers_whatever_twins_a_liar_sends` runs the seeds and the lie that gave the wrong guess. `types` `a_header_loses_its_warrant_once_one_of_its_signers_is_replaced` covers old guesses.

**It came back** when spread groups [guessed again](../350-signing-with-the-vote-again.md). The second part of the fix does not protect whoever has yet to hear of the handover, nor the panel, which takes a pledge with one signer replaced.
Format 6 [has no guesses](../640-no-guesses.md). The tests are `r5_between_sites_a_liar_can_neither_pass_a_seal_nor_have_an_undecided_header_signed` and `r5_between_sites_random_faults_have_no_undecided_header_signed_and_lose_nothing`.
A signature that format 5 has already given cannot be taken back.
