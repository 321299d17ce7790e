# clients-fix-mass-cancel-runs-twice: a mass cancel ran again after a kill

**Who found it.** A second independent test of the clients and connectors.

**How it showed.** The gateway was killed after its mass cancel was admitted, and came back 45 s later. It signed the cancel-all anew, which ended two orders
that the trader had placed meanwhile from the command line, and reported 2 closed where the request had closed 3.

**Cause.** "Forgotten" was taken for "never ran". A cancel-all's answer is in no account's history, so the client's search could not find it.

**Fix.** The closes that it makes are in that history. The gateway counts those of cause `CancelAll` that fall within its request's life, in its journal. A
forgotten mass cancel is judged once history has been read up to date: if it has such closes, and none of the session's orders that it covers is still open,
it ran, and that is its count. Otherwise it is signed again.

**Cost.** A forgotten mass cancel waits for history to be read.

**Test.** `a_forgotten_mass_cancel_runs_again_only_if_history_does_not_show_it`.

**What it cannot tell.** A close does not name its cancel-all. One that closed nothing leaves no trace and runs again, which is the same as if it had come late.
[A later fix](fix-second-mass-cancel-runs-twice.md) tells whose the closes are.

**Considered.** Asking whether any older order is still open would need no history, but an open order does not say when it was escrowed.
