# Four faults that were seen once (KB23)

**Found by** the outside check and the tests, each once and with no record left ([15](../15-copies-and-timeouts-that-add-up.md), [70](../70-a-check-from-outside.md), [178](../178-a-forgery-taken-for-pruning.md)). So no cause below is proved to be that of the first sighting.
The real peers here were dev builds, on 14 cores at a load of 60 to 135.

## A member that had caught up denied 73 fetches: fixed

**Cause.** A member denied any commit that it had not seen certified, even one that it had signed. Another member may have the certificate already, and have shown it to a client. If that one then fails, the other three all deny it, and the client takes the history for pruned.

**Fix.** A member says "busy" for a height that it has signed and awaits. Any three members include an honest signer.

**Cost.** A fetch at the very end of history may take one more try.

**Test.** `a_commit_that_only_one_member_has_certified_is_not_denied_by_its_signers`, in `crates/peer/tests/peers/history.rs`.

## A former liar stayed not ready: one cause fixed

The simulator never asked that a former liar catch up. It does now, and seed 64301458 then failed: [a quiet peer stayed not ready](quiet-peer-not-ready.md). That code is younger than the sighting.
The sighting itself, a forger just after a flooder, passes as `a_member_that_forges_just_after_another_has_flooded_catches_up_once_it_stops` in `crates/sim/src/drill.rs`. In three runs of the outside check every former liar came back.

## Actions were pending for over 10 s with no outage: seen again, on starved cores

The outside check ran seed 8 once and seed 9 twice, for 150 s each.

| Run | Limits of 10 s |
|---|---|
| 8 | Kept. |
| 9 | Locks of up to 12.8 s among those listed. All 20 peers had been killed, and the groups' first commits came 6 to 11 s after their start. In run 8, with a nearly empty log, they came within 1 s. One peer's start took 0.75 s of processor time. |
| 9, again | A book stayed crossed for 11 s. Its group had been out for 16 s, and then made 3 to 6 commits a second, with a flooder among its members. Its fills took about as long as their deadline. |

Both are the known issues of overload and starved cores. The simulator, where work takes no time, has no such wait. Two of the runs also showed [a fault in retries](slow-sweep-given-up-early.md).

## A FIX test hung under load: not seen again

The six tests on real peers ran four times, and none hung. Three hangs of the gateway have been fixed since: [one](fix-asset-stuck-for-good-with-pruned-history.md), [two](fix-dies-with-its-log.md), [three](fix-cancel-waits-for-another-assets-outage.md).

One run failed otherwise: a drop copy got a trade from before its first start. The test paused the maker's group as soon as the taker had its answer, which is a hop before that group settles. It now waits for that. This cause is reasoned, and not traced.
