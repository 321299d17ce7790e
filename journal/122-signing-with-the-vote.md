# Signing the header with the vote

## Problem

A commit took three exchanges: blocks, votes and header signatures. Between three sites 80 ms apart the stage report gave each
of a fill's three commits as 20 ms in the queue, 84 to commit and 42 to certify. In one room the third exchange is a third of the
ordering messages.

A member that votes for all of a round's blocks can already tell what the round will order, unless an author is faulty. To sign the
header then, it must execute the round before the decision, and be able to take that back.

## Taking it back

| Option | Verdict |
|---|---|
| Execute on the one ledger, and rebuild it from a snapshot after a wrong guess | Free until a liar signs twice. Then two honest members can be out for as long as a restore takes, which stops a large group for about a second by our estimate. |
| An undo log in the ledger | No copy, but every table and every later rule must keep it right, and a slip is a wrong balance. |
| Send signature shares straight to the next group | No guess at all. But it triples the frames between groups, changes what ledgers order, and does nothing for a cancel. |
| A second copy of the ledger (chosen) | Twice the ledger's time and memory. The real ledger never sees a guess, so a wrong one costs only the copy, and the member carries on with three exchanges. |

Only the last was built. The hottest groups in one room do without: there the saved exchange is about 3 ms, and a second execution
costs more.

## A trap

The trial (`journal/trials/speed.patch`) argued that three signatures hold two honest votes. That is true, but a header did not name
blocks. A liar can send two members twins with the same inputs. Both sign the same header, the liar adds its signature, and the slot,
with one vote for each twin, is skipped. The certificate is then for a commit that never happens. So each commit now ends with a
`Round` record, a hash of its blocks. We found this on paper, before building.

A second trap: a member halted when the other three signed a different header. Two wrong guesses and the liar would have stopped the one
member that was right. An early signature now names its blocks, and counts for nothing against a commit of others.

We had hoped to keep the sharing of signature checks, since the two checkers are also the two honest signers. That would run
unchecked inputs on the copy, where a panic still stops the peer. A guess now checks everything: three checks of an input in place of two.

## Figures

Simulated, from `submit` to the same member's certificate at 1,000 inputs a second, with no CPU cost
(`cargo test -p harbourline-replica -- --ignored --nocapture figures`). The earlier column is from entry 21.

| Links | Before: p50 / p99 ms, messages/s | After |
|---|---|---|
| 1 to 1.5 ms | 11.0 / 16.6, 1,813 | 9.6 / 15.1, 1,213 |
| 2 to 8 ms | 27.5 / 39.7, 874 | 20.5 / 31.7, 846 |
| 40 ms, seat 2 dies | 144 / 410, 225 | 103 / 376, 212 |

## Keeping rounds running

A lone input makes its member open a round, the others answer with their blocks, and only then can anyone vote: three delays. One that
arrives just behind a vote waits a fourth. At 5 inputs a second on 40 ms links the median was 122 ms and the worst 160. A spread group
now runs empty rounds for 12 round trips after its last input, and the worst of the same run is under 125. That costs 150 messages a second
while it lasts. In one room it would spend packets to save a millisecond, so it is off there.

## Syncs in series: nothing built

A lone input still waits for three syncs. We looked for a safe way to drop the middle one, of the others' empty blocks. An empty block that
is a pure function of its round could be signed again after a power cut, with no sync. But it could carry no clock reading, and a commit needs
two fresh ones (G5). Syncing empty blocks ahead fails for the same reason. Telling the others of a round before one's own sync
would overlap two syncs, for two more messages in twelve, on machines where packets are the dearer.
