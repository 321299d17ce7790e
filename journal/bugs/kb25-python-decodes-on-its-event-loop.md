# A huge record held up a Python client's event loop

## Found

By reading the code. This is the Python half of KB25.

## How it showed

An over-faulted group can sign a record of 4 MiB of tiny values. Decoding it held up every other call of the program, including cancels in sound groups.

## Cause

Checking gave way to other tasks only between extracts.

## Fix

It now gives way between records too. An extract, a Merkle proof or a record of over 64 KiB is worked on in one thread for each client. A call that is given up leaves at most one such piece running.

The extracts that a `Decided` encloses are decoded with it, and kept for the check of its certificate.

## Cost

Large pieces wait for each other. The thread shares the interpreter's lock, so other calls are slower meanwhile.

## Test

`test_a_huge_record_does_not_hold_up_other_tasks` in `clients/python/tests/test_brokers.py`.
