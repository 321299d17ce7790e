# A late approval of an asset said that its symbol was taken

## Found

By the test of listing through a seatless broker, in five runs of six.

## How it showed

The third of three founding groups approved an asset just after the other two had admitted it. `asset approve` failed with "the symbol TIN is taken".

## Cause

The command knew the asset from the roster file, which its own group had yet to hear of, and took it for a rival.

## Fix

It goes by its own group's ledger.

## Cost

None.

## Test

`test_an_asset_joins_under_load_and_each_client_trades_it_through_the_broker`.
