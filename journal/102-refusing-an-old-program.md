# Refusing an old program

Two builds with different rules connected, since both named version 1 in the handshake. A mismatch of ALPN names gives
only the alert "no application protocol", which cannot tell an old peer from another network, or say who must upgrade.

So each side also names two things that it does not speak. One is version 1, which lets a new peer recognise a released
one and log that once. The other is a notice, which a server picks when nothing else fits, to send its network and
range. That frame is frozen, so the next mismatch gets a plain message on both sides.

The released client cannot be taught anything, so we read what it can print.

| Sent to it | What its user sees |
|---|---|
| A TLS alert, or `Goodbye` | Nothing. It dials again until "is the network running?" |
| `Rejected` | One of 27 fixed reasons, at once. None mentions a version. |
| A status that is a JSON string | The parser's error, which quotes the string. |

It gets the last two. Against the released binary, `status` and `member approve` print "upgrade this program", and
`balances` and `sell` fail within 0.1 s with "the message is malformed or past a size limit". That is not the word we
wanted, and there is no way to send it. Serving such a client would be worse: it skips records that it cannot decode,
so an order could run and look unanswered.

Messages between peers still have no lengths. The agreed version says which may be sent.
