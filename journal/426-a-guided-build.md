# A release build that is guided by counts

**Problem.** A peer's profile is flat, and [364](364-a-quiet-peers-time.md) found that it mostly waits for instructions. A profile-guided build had crashed LLVM there, with thin LTO. With the release profile's fat LTO it does not.

Builds ran at the same time on the same cores of a busy machine, with a fixed beat, on seeds and sizes that the training did not have. Each figure is one run's processor time over the plain release build's.

| | Quiet groups | A hub's members | The replayer, when quiet |
|---|---|---|---|
| **Guided** | 0.86, 0.86, 0.86, 0.85, 0.84, 0.84 | 0.87, 0.91, 0.89, 0.88, 0.91, 0.93 | 0.85 to 0.88 |
| Also LLVM's function splitter and block placement | 0.84, 0.84, 0.83 | 0.88, 0.83, 0.87 | 0.86 to 0.88 |
| Guided by counts that are 38 commits old, and with [smaller pages](359-a-hot-members-memory.md) | 0.91, 0.89, 0.87 | 0.94, 0.86, 0.96 | 0.87 to 0.89 |

The second row gains too little for options that rustc does not test. The release profile already had fat LTO and one codegen unit. `panic = "abort"` was not tried, since the HTTP API must outlive a panic.

## Getting it to users

| Way | Verdict |
|---|---|
| Train in `scripts/release` | `cargo build --release` would give a slower program than the archive's. |
| `rustflags` in `.cargo/config.toml` | They hold for every profile, and a relative path fails in dependencies. |
| A wrapper for the workspace alone | It leaves out signatures and TLS. |
| **A wrapper for every crate, and the counts in the repository** | Chosen. They take 4 MB. |

Counts bear only on speed. A build silently goes without them if it has another compiler or its own `RUSTC_WRAPPER`, and so does each function that has changed since `scripts/train`.
Training was on x86 with AVX-512. No other processor was timed.
