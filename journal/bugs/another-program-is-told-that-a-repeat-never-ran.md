# Another program is told that a repeat never ran, though its first try did

**Open.** It is what [the fix for the signing client](resolve-says-a-repeat-never-ran.md) left. A tester found that case with `clients8-resolve-says-a-paid-transfers-repeat-never-ran`.

**How it shows.** A transfer is paid, and its repeat under the same client id is lost. `resolve` or `fate` of the repeat's id, from another program, says `never_ran`. That is true of the try, but a program that then takes a new client id pays twice.

**Cause.** An id hides its client id, and the group never saw this one.

**Test.** None.
