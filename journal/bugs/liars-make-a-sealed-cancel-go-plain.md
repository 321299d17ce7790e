# Two liars made a sealed cancel go plain

**Fixed.**

**Found by** reading the code ([journal 373](../373-who-sends-again.md)).

**How it showed.** Two brokers of different groups answered `disk_full`, and the client sent the cancel unsealed, with its key.

**Cause.** A full disk does refuse any seal, and two brokers' word was taken for that, though each group may have a liar.

**Fix.** Rust first tries a second broker of one of those groups, as it does before it believes any denial. Python knows no broker's group, so it goes on to the rest of its list for 1 s.

**Cost.** With a disk that is really full, a sealed cancel takes one more round trip from Rust, and up to 1 s more from Python. If no honest broker answers, the cancel still goes plain, since ending the offer comes before hiding the key.

**Test.** `a_sealed_cancel_goes_plain_only_if_an_honest_broker_says_that_a_disk_is_full` in `client`, and `test_two_brokers_do_not_make_a_disk_full_while_others_are_being_asked` in Python.
