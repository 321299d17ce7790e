# FIX denied an open market just after a mistyped symbol

## Found

By an independent test of listing.

## How it showed

For 1 s after an unknown symbol, an order in a newly opened market was rejected as unknown.

## Cause

All unknown symbols shared one time of their last look-up.

## Fix

Each has its own. Look-ups hold a session up for at most 1 s in 2, and a symbol that was not looked up is rejected with "try again".

## Cost

None for a known symbol.

## Test

`fix_finds_a_new_market_just_after_a_mistyped_symbol`.
