# A stream through the spare

## The problem

After about one start in seven, every FIX acknowledgement for one asset took 150 ms in place of 16. It never did with `rest_flush = 0`.

## The cause

A broker served its own group's books and accounts from its own commits. The [resting spare](21-pacing-and-the-spare.md) polls for blocks, so its commits are late. Its requests
already went by a working member, so answers were prompt and only streams lagged. The FIX gateway reports from the account's stream, and so it showed there.

In simulated time, ten book deltas after quiet spells reached a client of the spare 337 to 595 ms later than a client of another group's broker. Now each comes within 10 ms of it.

## Options

| Option | Verdict |
|---|---|
| Clients avoid the spare as a source of streams | Every client would have to know, and a firm's own broker may be a spare. Its WebSocket would still lag. |
| A subscriber wakes the spare | One idle viewer would double its group's messages. |
| The spare subscribes to a working member, as to any other group | Chosen. It adds no message type or timer, and a silent member is left as on any route. |

The spare passes on none of its own commits, even while it is awake. Sending both would double the bytes to its clients, and switching between them would leave gaps.
The price is that when the member it follows dies, its streams pause for a second or two, as those of other groups' brokers do.

The first version left a private account's stream through the spare empty, since a member opened no such stream to a broker of its own group. Only a test with
private accounts showed it: `dev` networks have none.
