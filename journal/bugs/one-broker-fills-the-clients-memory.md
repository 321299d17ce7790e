# One broker can fill a Python client's memory

**Open.** A tester found it with `clients7-one-broker-fills-the-clients-memory`.

**How it showed.** One of two brokers kept sending copies of a true answer. The program grew by hundreds of megabytes a second.

**Cause.** The driver takes only a share of each broker's frames in a turn, and counts on the socket not being read meanwhile. But `_converse` in `core.py` reads on, and `deliver` puts each frame into a channel with no bound. `Platform::open` gives JavaScript the same kind of channel. A bound belongs there, with a way to stop reading or to hang up. That was not tried.

**Test.** Python's `known_issue_one_broker_cannot_fill_the_clients_memory`.
