# The client core's warnings and reasons did not reach Python or JavaScript

**Fixed.** A tester found these. Release 0.6.0's Python client had neither of the first two.

| Script | How it showed | Cause, and fix | Test |
|---|---|---|---|
| `outside7-failed-connection-names-no-cause` | A bad certificate, a proxy that bars WebSockets and a closed port all read "no broker brought a certified answer in time". | The host could not tell the core why a socket had ended. It now can, and an error for want of an answer names the causes of up to three brokers that are down. A browser tells a page no cause. | "a failed connection names its cause", in both clients |
| `outside7-python-loses-its-roster-in-silence` | With its genesis file in a read-only folder, or given as text, Python kept no roster and said nothing. | It now keeps one under `~/.local/state/harbourline` then, as Rust does. A failure to store it is a warning of the logger `harbourline`. | `test_a_network_that_is_given_as_text_keeps_a_roster`, `test_a_roster_that_cannot_be_saved_is_told_of` |
| None | In Node, a home folder that cannot be written was blamed on the signer. | The core hears only that there is no signature. The package now puts the store's error in that call's message. | "a store that cannot be written is named" |
