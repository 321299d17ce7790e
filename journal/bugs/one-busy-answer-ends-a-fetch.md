# One busy answer from a client's only broker ends a fetch of history

**Open.** Found while [hearing out a broker that is down](../1430-a-broker-that-is-down-is-heard-out.md).

**How it shows.** A client by URL has one broker, which says once that it is busy. The call fails as unavailable at once, where it could ask again until its timeout. Nothing false is said.

**Test.** None.
