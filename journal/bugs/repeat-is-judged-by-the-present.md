# A repeat was called bad input, not sent, or another action

**Fixed.**

**Found by** an independent test of the clients.

**How it showed.** An order was repeated after its market got coarser steps, and failed as bad input. An edit was repeated after pruning: if its order had been reduced it was called another action, and if that had filled Python said that nothing was sent.

**Cause.** The clients rebuilt the action from the market or the order as it is now.

**Fix.** Before they fail a named action, the command line and Python ask who holds its id. The command then reads its numbers by the first try's market. Where the first try cannot be rebuilt, both say that it may have run.

**Test.** `an_order_is_repeated_though_its_markets_successor_cannot_state_it`, `pruning_ends_a_resumption_at_once_and_breaks_no_call_about_an_open_order`, `test_a_repeat_that_fits_only_the_old_steps_is_no_bad_request` and `test_a_repeated_edit_is_known_as_such_once_the_old_order_is_pruned`.
