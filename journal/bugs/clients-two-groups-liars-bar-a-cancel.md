# One liar in each of two groups made every command fail

## Found

By an independent test of the clients against lying brokers, with the script `clients-two-groups-liars-bar-a-cancel`.

## How it showed

Two brokers turned down every read. Each command failed at once, a cancel too, beside six sound brokers.

## Cause

Any two brokers were believed, or three about history. Each group may have a liar, and the client even prefers a second broker of another group.

## Fix

A refusal ends a call only if two brokers of one group give it. If none do, the client asks another member of such a group, and dials it if need be. If it can reach none, it asks all its other brokers.

## Cost

A true refusal, such as `private` or pruned history, often takes one more broker, and the first takes a dial.

## Test

`a_read_is_turned_down_only_on_the_word_of_two_brokers_of_one_group` in `crates/client/tests/liars.rs`.

## Tried, and left

Two brokers of different groups that call an order overloaded are still believed. That says nothing of its outcome, which the client still follows, and a third copy would add to a real overload.
