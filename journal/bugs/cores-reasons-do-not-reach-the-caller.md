# The client core's warnings and reasons do not reach Python or JavaScript

**Open.** A tester found these. Release 0.6.0's Python client had neither of the first two. No fix was tried.

| Script | How it showed | Cause | Test |
|---|---|---|---|
| `outside7-failed-connection-names-no-cause` | A bad certificate, a proxy that bars WebSockets and a closed port all read "no broker brought a certified answer in time". The 129th client from one address gets no reason either. | `Platform::open` cannot say why a socket ended. Python logs that at INFO, and JavaScript drops it. | `known_issue_a_failed_connection_names_its_cause` |
| `outside7-python-loses-its-roster-in-silence` | With its genesis file in a read-only folder, or given as text, Python keeps no roster and says nothing. | The core warns by `tracing`, to which nothing listens. With no `roster_file`, Python's platform keeps none. | `known_issue_a_roster_that_cannot_be_saved_is_told_of` |
| None | In Node, a home folder that cannot be written is blamed on the signer. | The core hears only that there is no signature. The cause goes to the console. | `known_issue_a_store_that_cannot_be_written_is_named` |
