# An order could be sealed for retired members

## Found

Known as part of KB2, from a reading of the code (entry 195).

## How it showed

A Rust `Core` or `Driver` that had not yet asked other groups who the members are, or had slept for long, sealed orders with whatever locks two known keys had signed. Retired members could have read them.

## Cause

Locks were taken up during the survey, so that a first order would not wait. After a long sleep the survey began only once a job existed, which was after the first order had gone.

## Fix

Locks are checked, and seals made, only when no survey holds answers back. An action that is waiting to be signed starts a survey that is due. `Client::act` reads the time first, and Python reads its locks, so both already waited for one.

## Cost

A first order that takes waits for the survey, which is about one read. The test `one_bad_broker_in_four_leaves_the_p99_alone` began its load during the survey, and those waits put it over its limit at 400 ms. It now begins when the survey has ended, with the same limits.

## Test

`nothing_is_sealed_while_the_members_are_unconfirmed` in `crates/client/tests/secrecy.rs`.
