# Countersigning is removed

**Problem.** [Countersigning](116-countersigning.md) saved a taker between sites one commit, and a home then could not give up a fill until two members had renounced it. A handover takes a seat's say away.
With one member paused and another's key changed within 2 s, EUR 60,000 stayed locked for over 20 s, and nothing was listed as in doubt. Takers also traded up to 287 ms after their switch had fired.
The model check could not see it: it has no paused member, and it excused a home with two faults.

| Option | Why not |
|---|---|
| The old member renounces before it leaves | A member that is replaced because it is dead cannot. |
| A handover waits for the guarded fills | They wait for the paused member, so the repair of a group would hang on its fault. |
| Remove it | Chosen. By its own measurements a taker's p99 between sites rises from about 370 ms to 430, and a peer's CPU and disk fall by a sixth and a third. |

## What had to stay

Certificates that were issued still verify, and the auditor still holds them against history. A stored network may also have a guarded fill open, whose taker holds a certificate that no ledger has seen.
Giving that up at its deadline would undo a fill. Keeping the renunciations for it would keep most of the mechanism, for fills that are open at one upgrade. So such a fill keeps one bit: it is never given up for
lateness, it is listed as in doubt, and it ends when its maker's group answers. One model check and a test of the ledger's upgrade hold that.
