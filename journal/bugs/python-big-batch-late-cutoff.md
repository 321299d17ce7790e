# A large batch heard of a partition late

## Found

By an independent test of the Python client, with the script `python-big-batch-late-cutoff`.

## How it showed

With a group's quorum lost, 3,000 cancels ended as `CutOff` after 24 s, against the promised 10 s.

## Cause

Four requests run at a time, and each waited its own 8 s.

## Fix

Once a whole request of a batch is cut off, that group's unsent requests end as `Unavailable`, unsigned. A request with a taker may only have met a fill in doubt, so it ends no request of cancels.

## Cost

The rest of such a batch is not tried.

## Test

`test_the_rest_of_a_batch_ends_once_its_group_is_out_of_reach` in `clients/python/tests/test_brokers.py`.
