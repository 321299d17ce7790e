# Idle WebSocket sessions used up a member's files, or shut its HTTP API out

**Fixed.** Found by a tester on real peers, with `door7-sessions-use-up-the-peers-files` and `door7-sessions-shut-the-broker`. Neither needs a fault.

**How it showed.** With a limit of 4,096 files, 1,100 idle clients at `/v1/session` and 1,000 at the peer's own port were all within the limits, and the member stopped at the next file that it had to open. And if `listen` named one of the machine's addresses, only 255 sessions were served. After that the API's own reads got 503.

**Cause.** The API dials its own peer once for each WebSocket session, and nothing allowed for that. The dial takes a third file, where two were counted. It comes from the address that the peer listens on, and only loopback was spared the limit on one address.

**Fix.** An HTTP connection counts as two files, and a connection whose two ends have one address is spared that limit.

| Option | Verdict |
|---|---|
| Pass sessions in the process | It saves two files and TLS for each. But the idle timeout, the pace of reading, both limits on buffers and the fault filter belong to sockets, and would be written a second time. Not built. |
| Give the API's sessions room of their own, at three files each | With 256 files the API is left 14 connections, where it has 18. |
| **Count the dial, and spare the address** | Ten lines |

**Cost.** Under a low limit on files fewer callers fit: with 4,096 files, 1,712 sessions and 856 HTTP connections, where 2,280 and 1,140 were promised and did not fit. The API's own client is one of the peer's `sessions`, so a full house still turns it away, as it does any client.

**Tests.** `sessions_over_web_sockets_leave_files_free_beside_a_full_house_of_strangers` and `the_limit_on_one_address_spares_the_address_that_the_peer_listens_on`. The first passed without its fix while it counted open files, since sessions that fail give theirs back at once. It now reads the log.
