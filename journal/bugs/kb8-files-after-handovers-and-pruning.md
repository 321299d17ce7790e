# KB8: a genuine file stops verifying for a stranger after handovers and pruning

## Found

Known since entry 180.

## How it showed

Once two of a file's signers are replaced, a stranger needs the present members' word that its header is in their history. If three of them had pruned that commit, and the file was never renewed, nobody gave that word. By default all history is kept.

## Cause

Retired keys can make a file of the same form, so the file alone proves nothing, and members vouched only from commits that they held.

## Fix

In part. One keeper is now enough (`ops-kept-history-said-pruned`), so it takes a retention on all four. `verify` then says "cannot tell", and Python's `confirm_certificate` raises `Unavailable`.

One genuine file could be called forged. A countersigned answer's time had to follow the order's first record, as one member gave it, and that member might have pruned the first ones. The receipt now sets that bound, and without it `verify` cannot tell.

Python's offline `RetiredSigners` is still a kind of `Forged`, since programs catch it so. Its text now begins with "cannot tell".

## Why the rest stayed open

A file that has not changed carries no path to anything later. So to tell it from a forgery, the members must hold some bits for every commit that there ever was, and no bound on their disks allows that.

Digests kept at pruning would be 32 bytes a commit. A stranger's free reads make commits, so at 100 a second that is 280 MB a day, for ever, on just those peers whose operators asked for a bound. A full disk stops trading, which is worse.
Bare digests do not chain either, so newcomers could not check them. Whole headers do, and could have a share of the retention. That was not built: it would only put the day off,
and every peer with a retention would pay for it with history.

The lasting fix for files that are renewed once is in entry 180: a handover signs a root over its epoch's headers. Until then, let one member keep all history, or renew a file with `verify --save` before its history is pruned.

## Test

`members_vouch_for_history_that_one_of_them_alone_keeps` and `an_answer_whose_first_records_are_pruned_is_not_called_forged`. `members_vouch_for_a_commit_that_they_have_pruned` in `crates/peer/tests/peers/omissions.rs` was expected to fail.

## The rest, in format 5

Members keep every header for good (entry 252). That test now passes, and so does `members_vouch_for_a_pruned_commit_after_each_of_them_has_been_replaced`.
A commit that all four had pruned before the upgrade is past help, and so is a countersigned answer whose order's history is pruned.
