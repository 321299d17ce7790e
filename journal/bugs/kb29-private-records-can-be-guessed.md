# Private records can be confirmed by guessing

**Open.**

## Found

When private accounts were built (KB29).

## How it shows

The proof of a public record holds the plain hashes of its neighbours. Someone who can guess a private record whole, with its account, can confirm the guess. A pass from the command line cannot be withdrawn.

## Cause

Leaves are not salted. A pass is checked by its signature and end alone, with no word from the ledger.

## Ways that were weighed

None was built. A salt must be the same at all four members and unknown outside, so it needs a secret of the group in the ledger, and a new form of extract in every client. Withdrawing a pass needs a new action; a pass
that a viewing key has signed ends with that key's revocation today.

[Shares](api-maker-sees-other-makers.md) do not help: they change what is served, and not what is hashed. A fill's Ready and an order's id would need salts too.

Real peers can lie only in a test network, which has no private accounts. The simulator runs its liars on private networks with `--private`, and in `members_that_lie_break_no_promise_where_accounts_are_private`.
`crates/peer/tests/peers/privacy.rs` and `relayed_seals.rs` play the peers and strangers that pry.

## Test

`a_guess_at_a_private_record_cannot_be_checked_against_a_public_proof` in `crates/peer/tests/peers/privacy.rs`, which is expected to fail. So is `known_issue_a_pass_that_an_owner_has_signed_cannot_be_withdrawn`.
