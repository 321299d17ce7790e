# A repeated sealed order lost its answer

## Found

By an independent test of bad input and guards (`door-sealed-retry-loses-its-answer`), and by a check of a record of clients under faults (`record-private-sealed-repeat`, `record-sealed-repeat-never-answered`).

## How it showed

On a private network a sealed ioc filled. Posted again, it got `private` after 9 s, and for 30 s the same request posted plain got 409 `conflict`, which the manual called safe to sign anew.
On any network, a seal that was posted again after the ledger had forgotten it was told "may still run" for ever.

## Cause

A signed request opens its own answer, and names the owner whose history can be searched. A broker that was given only the seal had neither. It held the action's id all the same, while its fetch was refused.

## Fix

A seal is no longer an action under way. The member that a seal came by opens it with the keys of its commit, and sends the signed request back along the way that the seal took (A7), ahead of the answers.
The client that passed it on checks the signature and the ids, and from then on it has an ordinary signed request. A group opens a seal at any time, so a repeat is sent as the seal and never as a read of its fate.
This replaced the state of an action with no request, and the rule by which a seal gave way to a later request.

## Cost

Each sealed request travels back once on each hop, a few hundred bytes beside an answer of over a kilobyte. The member decrypts it again, and the HTTP API checks one more signature. The wire has three new messages; only a session that sends `Relay` gets `Opened`, so older clients see nothing new.
In Rust, `Core::submit_sealed` gives a ticket, and `Event` has two more kinds. A seal with nothing in it no longer ends as never run.

## Test

`a_seal_alone_gets_its_first_answer_again` in `crates/peer/tests/peers/relayed_seals.rs`.

## Tried, and left

Requiring a pass with a seal would show the trader's key to the broker, which the seal is there to hide. The `Admitted` record ties a covered seal to its request, but not a wrapped one, nor the same request under a new wrapping.
Opening only the seals of certified commits was not enough. A cancel waits for the next commit (J9), so its own may make no record; the simulator found that at seed 36.
