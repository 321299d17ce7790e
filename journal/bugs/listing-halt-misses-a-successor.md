# Three members' halt left a new successor open

## Found

By one failure of the test that follows a new asset through every client.

## How it showed

Three members ran `market halt` just after a successor opened. Each exited 0, and an order was still taken. The ledger held two motions.

## Cause

The command looks the name up in its own peer's ledger. One that lagged gave the old market, which was delisted by the time that the motion ran.

## Fix

The command looks the name up again once its motion has run, and halts or resumes the successor. Delisting is final, so it fails and says why.

## Test

`test_a_halt_reaches_a_successor_that_a_member_had_not_yet_seen` in `clients/python/tests/test_listings.py`.
