# Why changes of keys are not in format 7

[The design](1240-changing-an-accounts-key.md) was brought onto the Python client that runs on the core, and given the tests that it lacked. A second tester then found two faults, each with no fault of any peer. Both need a change of the protocol, and there was no time to make and test those before format 7 was fixed. A user who changes a key does so to be safe, so a version with these holes was not released. [The code is kept](trials/keys/README.md).

## The two faults

**A replaced key ends the new key's offers.** The key is changed in BTC, but the old one still holds EUR, since a thief was first there or EUR was away. Its ioc to buy then ends all the new key's asks as a self-trade, at no cost and as often as it likes.

Each group judges alone which key is the owner's. The paying group marks the order as the owner's, and the book lets the owner end any of the account's offers. So the book takes one group's word about the other's offers.

| Fix | Why it is not quick |
|---|---|
| A later key gets a mark of its own | The first key's mark still ends any offer, and the new key could no longer end those of the keys that it grants. |
| The keeper drops the owner's mark if the account's key has changed there | It does not know of a change in the sender, so the mirror case stays. |
| Each entry names the owner's key under which it was signed, and an order ends only offers that name the same | This should work. It changes the entries, and the books of the ledger, the audit and the checker. |

**An asset that joins during a recovery's delay keeps the lost key.** The founders tell a newcomer of the key and the recovery key, but not of a recovery under way. A later change is the client's to carry, and no client runs when a recovery falls due. The new key can then buy that asset and not move it, while the replaced key can. The founders' word would need the recovery's key and due time, and the audit a rule for that.

Of five faults that two testers found, three lay where keys meet an asset that joins, and a fourth where two groups differ on the key. All four follow from letting each group decide alone. The tester found no way for an ended key to move funds in an asset that its change had reached.

## Crashes and pruned history

`crates/cli/tests/ending_keys` in the patch runs these on real peers, and they found no fault:

- A key with 1,500 bids is replaced, or renounces, while the keeper of their book is paused, so that the bids are surely still ending. Both groups are then killed whole. Afterwards every bid ends, and all escrow is back.
- Keys end after their grants and orders have been pruned, and then the changes are pruned too. One member restarts, one starts on an empty disk and one is paused, so that every answer needs the first two. The old keys stay ended, and the recovery key still works.

The tests of the ledger, the peers, the audit, Python and JavaScript on WebAssembly passed with it too.

## Two seeds of the simulator

Checkpoints grew by a few bytes, which moves a seed's timing, and two pinned seeds then failed. Neither changes a key, so any other change may bring them back. Both were faults of a check, and the patch mends them.

- In 8135273 an order that its own client cancelled after 15 ms [counted as an overload](bugs/sim-cancelled-order-counts-as-overload.md).
- In 7111086 a sweep through a forging group ended its owner's bid in a sound one. Its home's record named that bid, as it must. But the forger spoilt the answer, so the client ended with `Conflict`, and the check looks only in answers that clients have taken. The mended one looks in the sound home's record.
