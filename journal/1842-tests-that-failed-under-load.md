# Tests that failed only under load

Each of these failed now and then on a busy machine, and could so block all other work. No limit, load or seed was changed.

| Test | Cause | Now |
|---|---|---|
| Python's `test_a_watched_ticker_catches_up_with_a_burst_of_trades` | **The product, and not load.** It fails in just that way on a market with no trade yet. Other tests had usually traded first. | [Fixed](bugs/watched-ticker-keeps-old-sums.md), with a test of its own |
| `a_switch_that_fires_early_or_late_is_caught` | It moved each close back by 500 ms, which is not early if the real close was later than that. | It moves each to 1 ms before its switch was due. That is stricter, and does not depend on the run's speed. |
| `status_finds_an_added_group_whose_first_members_have_all_gone` | `status` rightly exits with 1 while two members' syncs take 100 ms, and the tests' disk is shared. | The tests that read its JSON allow that one finding, and no other. They also check that the exit code agrees with the findings. Trying again until it passes was the other way, but would hide a group that is found only sometimes. |
| `every_way_of_taking_back_reaches_its_group_with_no_lease` | Commands worked while two members should have been stopped. `kill -STOP` returns before a process has stopped: one thread takes the signal, and the others work on until that one gets a core, or ends its sync. | It waits until each thread is stopped. A small program whose main thread was starved worked on for 0 to 16 ms after the signal, and once for over 400. That this was the cause is still a guess, since the failure did not come again. |

## Not reached

- **The store's test of packing.** By reading, a store's close waits 5 s for a thread of idle priority, and then leaves it running with its draft. The test then finds the draft.
- **Python's watch of old orders, and the pass whose command printed nothing.** Neither has come again.
- **The checker's runs on starved cores.** Their likely cause, that lateness put books down, [has gone](1530-slow-is-not-out-of-reach.md). A hundred runs would be needed to show that, and were not made.
- **The simulator's tests that pass by their constants, and seven seeds that pass with nothing fixed.** Judging them takes many seeds, or builds of old commits.
- **The assertion that no input misses a block** still has no test of its own.
