# The repeat of a payment with `--save` looked failed

**Fixed.**

**Found by** an independent test of the clients, with no fault.

**How it showed.** The same `transfer --client-id X --save FILE` was run again. It exited 1 with no JSON, since the file existed, though the payment had been made.

**Cause.** The file is checked before anything is sent, so that a bad path is found while that is harmless.

**Fix.** With a client id, the command then asks whether that is held. If so it gives the first answer, and saves nothing. Otherwise it fails as before, with nothing sent. If it cannot learn which, it says that an earlier try may have run.

**Test.** `cli` `repeating::a_command_that_saved_its_certificate_is_repeated`, on real peers.

**A second fault,** found by an independent try at this fix. The question was an order, whose id is its key's, so a repeat by the next teller key still failed. A transfer now asks with a transfer of nothing. The same test covers it.
