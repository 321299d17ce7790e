# A program with no liar, and one TLS provider

## The liars

Every peer held the liars and the simulator's memo of signatures. They were switched off outside a test network, but a custodian should not have to
trust a switch.

| Option | Outcome |
|---|---|
| A Cargo feature | Not built. `cargo build --bin harbourline-node` at the workspace's root unifies features over all members, so `sim` would switch the liars on in it. The documented command would silently give the wrong program. |
| A second workspace | Not built. It needs a second lock file and a second build of everything, and the tests would have to find its binary. |
| Trait objects that one function makes | Chosen. The linker drops whatever no vtable reaches, in any profile and from one build. |

The cost of the choice is that the compiler does not enforce it: one call of `set_lie` brings it all back. So a test lists the symbols of both
programs, and requires eight names in `harbourline` and none of them in `harbourline-node`. The first half keeps a rename from making it pass for nothing.
The development builds were 40 and 25 MB. The hooks remain, as checks of an `Option` that is always empty.

The simulator's counts were the same before and after, on 300 ordinary seeds, 100 with only liars, and one table of `--fairness`.

Injected partitions, delays and clock shifts stay in the program, behind `--allow-faults` on a test network. Without them the fault tests could not run
against what is shipped. In the replay tests every peer that is not told to lie now runs it.

## The provider

Peers used `ring`, and the audit's HTTP client brought `aws-lc` by its default features. We expected that switching those off would remove `aws-lc`
from the build. It did not: `commonware-cryptography` depends on it with no feature to turn it off. So the only way to build one library was to move to `aws-lc`.

| The first 32 random bytes of a process; seven runs on a busy 32-core machine | Time |
|---|---|
| `ring` | 2 to 10 µs |
| `aws-lc-rs` 1.20 | 35 to 114 ms |

Every handshake needs random bytes, and a whole command takes 8 to 30 ms. We kept `ring`. `aws-lc` is still compiled, and 15 of its symbols, for start-up and clean-up, are still linked.
We did not try building it without its jitter entropy source, which is the likely cause.
