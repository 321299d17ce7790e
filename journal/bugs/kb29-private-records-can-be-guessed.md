# Private records could be confirmed by guessing

## Found

When private accounts were built (KB29).

## How it showed

The proof of any record held the plain hashes of its neighbours. An order's id and limit are public once it has traded, so a stranger could try known accounts against such a hash, and learn its owner.

## Cause

Leaves were not salted.

## Fix

Rule [A9](../../docs/privacy.md#rules), which comes with `Rule::Shares`. A salt is a record of its own, and the sibling of the one that it hides. So a reader gets the salt's hash as the first of its proof,
and released clients verify that as they are. A salt inside each leaf would have needed a new form of extract in all of them.

The four members need one secret that nobody else has. They take a running hash of the signatures that they order, so nothing is dealt, and a replay gives the same.

## Cost

Only where accounts are private. A commit has twice the records to hash. Each record that is served brings one more hash of 33 bytes, and each that is stored about 21 bytes, of which 17 repeat.
Commits from before the upgrade stay as they were signed.

## The rest

**A fill's `Ready` is public, and holds the hash of its terms.** The tape shows all of those but the accounts. So a guess at all parties at once could still be confirmed. Since format 5 the terms have a secret salt ([entry 237](../237-a-salt-in-the-terms.md)).

**A pass that an owner's key had signed could not be withdrawn.** It [can now](known-owners-pass-cannot-be-withdrawn.md).

Real peers can lie only in a test network, which has no private accounts. The simulator runs its liars on private networks with `--private`.

## Test

In `crates/peer/tests/peers/privacy.rs`: `a_guess_at_a_private_record_cannot_be_checked_against_a_public_proof`. It replaces a test of that name whose commit was made by hand, and not by a ledger. Also the test in `crates/market/src/salts.rs`.
For the terms, `a_guess_at_all_parties_of_a_fill_cannot_be_checked_against_its_ready`.
