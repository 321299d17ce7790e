# A maker sees the other makers of its fill

## Found

By independent tests of the HTTP API (`api-maker-sees-other-makers`) and of bad input and guards (`door-makers-see-each-others-accounts`).

## How it showed

A maker of 0.001 BTC found the accounts, order ids, prices and sizes of every other maker that the same order hit, in its own history, certificate and statement.

## Cause

A fill's certificate is each group's Ready, which names one flat hash of all the fill's trades. To check it a party needs them all, so a `Filled` record held them all and belonged to each party. An account's chain counts
that record, so it could not be left out. A match's `Open` and `Granted` likewise belonged to each of its claimants, and a panel's certificate holds both.

## Fix

`Rule::Shares` (A8). The whole record stays as it is, and a share follows it for each party that may not see the whole. The account's chain counts the share, and custodians and brokers serve it in place of the whole.
A share's certificate is the same trades in the settlement of both groups. The messages between groups, the panel and the taker's answer are unchanged, so fills are as atomic as before.

A share decodes as a `Filled` with fewer trades, and keeps their ids. So statements, proofs, the FIX gateway, the page and users' programs read it as they read a whole. On the wire it is a fourth stage, which a released
client cannot decode. Its count of the account's records then falls short, and Python's raises an error. The released command line took that for pruned history: it printed an empty list with a warning, and exited 0.
So a broker [refuses such a fetch](shares-old-fix-gateway-goes-silent.md) from a session of wire 3.

## Cost

- A client of format 3 or before cannot read a history, stream or proof that holds its own share, and its Rust library reports no late fill that is one. It has none as the claimant of an arriving order, as the only maker in a fill of two groups, or where accounts are public.
- A fill with several makers takes about twice the bytes in `Filled` records, and a match with several claimants in its `Open` and `Granted`. The index has one more entry for each fill.
- A share's certificate needs a search in the other group, and exists only once that group has settled. If an over-faulted group says Ready and never settles, only the claimant, custodians and auditors can show its Ready.

Fills from before version 4 stay whole in their parties' histories, whose signed counts include them.

## Ways that were weighed

- Ready names the root of a tree of trades. Every released client would then fail on its own answer whenever an order hit two makers, and the panel's certificate, which holds the pledges, would need a second new form.
- One fill for each maker would end the atomicity of a sweep and of a fok.
- Shares as `PairSettled` records, which released clients can read. Those would number each maker's trades from 0, and so give wrong ids with no error.
- A share on its own group's word beside the Readys. One over-faulted group could then make up any trade under a real hash.
- A mark in the whole record. Any that a released taker can decode would bend a field that it uses. So the shares that follow are the mark, and a broker, which may hold a whole without them, streams a fill
  only to an account whose change came with it.

## Test

`crates/peer/tests/peers/shares.rs` asks for everything that a maker can, in a fill, a sweep, a match and a panel's decision. Also `test_a_maker_has_its_own_trades_and_certificate_and_no_other_makers` in Python, the
vectors, `a_share_that_is_not_its_owners_part_of_the_whole` for the audit, and the checker's "accounts are private".
