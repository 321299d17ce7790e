# A broker that took over 2 s was useless to Python

## Found

By an independent test of the Python client, with the script `python-slow-broker-bars-everything`.

## How it showed

Through an honest broker that took 2.2 s, every read raised `Unavailable` after 30 s, even with a fresh roster.

## Cause

A survey of the members cancelled its questions after 2 s, and needed at least one answer.

## Fix

After a round that heard too little, each group's oldest question stays open for up to a minute, and its answer counts in a later round. Making rounds longer was rejected: one silent broker would then hold up the new questions that a recovering network can answer.

It came back with the lease, for a client that restarts with a fresh roster on a private network. A round dropped its open questions whenever the lease held, even if it had heard nobody. So no group ever told the time, and no pass could be dated. They are now dropped only once a group has answered.

## Cost

None while answers come within 2 s.

## Test

`test_slow_answers_about_the_members_count` in `clients/python/tests/test_brokers.py`. The restart has `test_a_slow_broker_dates_the_first_pass_of_a_client_that_has_a_lease` in `test_founded.py`.
