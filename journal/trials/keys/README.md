# Renouncing, changing and recovering keys

[1240](../../1240-changing-an-accounts-key.md) has the design, and [1241](../../1241-what-changes-of-keys-cost-and-broke.md) the cost and the first tester's finds. [1431](../../1431-why-keys-are-not-in-format-7.md) says why it is not merged.

- `keys.patch` applies to the commit that added it. It has all three features in the ledger, the audit, the checker's decoder, the vectors and every client. It also mends two checks of the simulator, which its pinned seeds need.
- `manual.patch` has the rules O19 to O21 and L10, and the text for users. It was written for the manual of `9d6fa1b1`, and is only to read.

## What it lacks

1. A replaced key can end its successor's offers, from an asset that the change has not reached.
2. An asset that joins during a recovery's delay keeps the lost key.
3. [A replaced key acts in an asset that has only just joined](first-key-acts-in-a-newcomer.md).
4. A change to a former key says "run this again", though it can never succeed.
5. Nobody but their author has read the two changes to the simulator's checks.
6. Its tests last ran before every order that is turned away was barred, and it has not been compiled since. Not run: the outside checker on real peers, and the command line's tests of upgrades.
