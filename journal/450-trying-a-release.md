# Trying a release as its users would

Nothing had been installed from outside since Python became a binding, and no one test followed a new asset through every client.

## Installs

The README's commands, `cargo install --git`, the library by git URL, pip by git URL and `scripts/release` all worked, and traded outside the clone. Two things did not.

- **Every release called itself 0.1.0.** With format 4's client installed, pip took the new wheel as already there, exited 0, and kept a client that cannot trade. A release now has its format's number, as in 0.5.0.
- **The Containerfile could not build.** It copies `.cargo`, which its ignore file left out. Buildah showed that, and the fix. It could start no container on our machine, and had a stand-in for the base image, so the steps from `RUN` on are still untried. The dashboard too: we had no Grafana.

Both release builds end with minutes on one core, so `scripts/release` now runs them side by side. That gain was not timed.

## The old manuals

The Python, shell and Rust programs of four releases, and their bots, run unchanged. A first run failed three CCXT bots, on a machine with a load of 80 and with 9 s for each to start and trade. They passed alone, and with a script that waits for the first fill.

## One test of a new asset

| Option | Why, or why not |
|---|---|
| In Rust, calling Python and Node | The Rust tests would need a venv and npm's packages, which other lanes are still installing. |
| In Python, calling Node for the page | The page's lane deletes `node_modules` as it starts. |
| **In Python, with Playwright's package** | Chosen. FIX is 20 lines on a socket, and Rust an example program. |

It runs on a private network, a test network, and one that format 4 founded: about 20 s each. The page trades only on test networks.

## The outside checker

`--joining` adds a group amid the faults. The checker takes that group's keys from the proposal that it made, so it judges the new ledger by every promise, but does not verify a charter (L7). The ordinary scenes would fail their checks of liveness before the group exists, so only offers and iocs trade there, and its members are not used as brokers.

## What the new number nearly cost

The [counts that guide a release build](../.cargo/rustc-guided) go by names that hash each crate's version, and were trained at 0.1.0. At 0.5.0 no name of `harbourline-pack` matched, and nothing warned. The wrapper now gives our crates a fixed version.
