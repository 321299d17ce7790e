# An engine for the FIX session

## The problem

The session layer was [our own](94-a-fix-gateway-that-can-be-killed.md), and no engine had been tried. It placed orders under wrong CompIDs and
hour-old times, and one bad checksum ended the connection, which cancels a maker's offers.

## The trial

The yardstick was the 59 FIX 4.4 acceptor cases in QuickFIX 1.15.1, from Debian's source package. They are not in the repository. A script played them over TCP,
with a new session for each connection. It compared every field that a case expects, apart from Text and the values of times, lengths and checksums.
The cases expect an application that echoes orders. For an echo, the script took any application message with the same number, PossDupFlag and ClOrdID.

| Session layer | Cases passed | Can a report's number share a write with our state? |
|---|---|---|
| Ours, before | 31 | Yes |
| `fixer` 0.11, with an echo application of 20 lines | 59 | No. Its stores are a closed enum. |
| Ours, now, in the real gateway | 58 | Yes |
| `hotfix` 0.13 | Not run: it has no acceptor | |
| `quickfix` 0.2, bindings to the C++ engine | Not run | It offers only the C++ engine's own stores. |
| `easyfix-session` 0.11 | Not run | It takes a store of ours, but its trait has a call for each message, and none for a batch or a sync. |

`fixer` was expected to fail many cases, as it calls itself unfinished. It failed none. It lost on durability instead. With `FileStoreSync=Y`, 5,000 orders and their answers
made no `fsync` or `fdatasync` at all, since its file store only flushes. Ours made 28 for as many. Even with syncs, its numbers and our place in the account's history
would be two writes, and a kill between them repeats or drops a fill. It would also bring 45 new crates.

The case that ours fails is 19a. It sends a known ClOrdID with PossResend, and expects silence. That is the application's choice: the echo application passes it
by keeping a set of ids. The specification's order matrices answer such a resend with the order's status, and a client that resends has by definition had no answer. So it does not apply.

## The choice

Ours stays, at about 700 lines with framing and validation. The dictionary is not ours: `hotfix-dictionary` has QuickFIX's, and we walk it.

What the cases taught, beyond the faults that were known:

- Messages beyond a gap must be kept. Dropping them works only with a client that resends everything.
- After a wrong BodyLength, the frame runs to the next trailer, so the message after it is lost too, and is asked for again.
- A ResendRequest is served whatever its own number.
- A silent client is disconnected with no Logout.

The unit tests check every report against the dictionary too. That found that FIX 4.4 types MassCancelRejectReason as one character while it lists 99
for Other, so a validating engine would reject the report. We send 0.
