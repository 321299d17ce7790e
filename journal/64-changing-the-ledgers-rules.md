# Changing the ledger's rules under old logs

A member replays its log at start, so new rules would give new headers for heights that are already certified.

| Option | Why not |
|---|---|
| A version in the genesis file | It changes the network's id, so a running network could never have the new rules. |
| A height or time that operators agree on | One more thing to set, and to get wrong. |
| A mark that carries a number | A liar could order a future number, which a later release would then obey in replay. |
| **A mark of its own kind** | Chosen. |

Each member orders `Input::Revise` before the first input after it starts, and the ledger follows the new rules from the first one.
The old release cannot decode it, so no old log has it. Any one member may order it, since all run one version. The new state is
a section of the checkpoint that is absent until then.

An offer that was claimed before the mark has no record of who named it, so it is listed with a bound that excludes nobody.

A test replays four random runs without the mark, and compares their last headers and their checkpoints with a digest that we took from `5e4ca25`.
