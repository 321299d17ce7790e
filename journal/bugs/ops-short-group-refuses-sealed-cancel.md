# A group that was short of disk refused a sealed cancel

## Found

By an independent test of the operator's tools (`ops-short-group-refuses-sealed-cancel`).

## How it showed

With two members short of space, a cancel from a client that seals everything ended as never run after 16 s, and its offer was taken.

## Cause

Nobody can see what a seal holds, so a full disk or an overload refuses it like an order.

## Fix

The Rust and Python clients send a request that only cancels, stops, revokes or sets the switch again plain, once a broker has refused it for load.

## Cost

A broker can get such a request shown to it, with its key, by claiming load. It would see both in the answer a moment later. A program that seals for itself must do the same.

## Test

`a_group_that_is_short_of_space_takes_cancels_and_fills_but_no_new_orders` in `crates/peer/tests/peers/disks.rs`; `test_a_sealed_cancel_that_meets_load_goes_plain` in `clients/python/tests/test_faults.py`.

## Tried, and left

Letting seals through would let in every taker, and fill the disk. A mark on the seal would be its sender's word until it was opened, and so ordered and stored.
