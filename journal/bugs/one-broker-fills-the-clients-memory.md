# One broker could fill a client's memory

**Fixed.** A tester found it with `clients7-one-broker-fills-the-clients-memory`.

**How it showed.** One of two brokers kept sending copies of a true answer. A Python program grew by hundreds of megabytes a second.

**Cause.** The driver takes only a share of each broker's frames in a turn, and counts on the socket not being read meanwhile. But Python and JavaScript read on, into a channel with no bound.

**Fix.** A browser cannot stop reading a WebSocket, so the core ends a session once 64 MiB of it waits. It first handles those frames, so a client that is merely slow gets further with each session. The script's client then grew by 72 MB.

**Cost.** Such a client connects again, and asks again for what it had not read.

**Test.** `a_session_ends_once_too_much_of_it_is_unread`, in `client`.
