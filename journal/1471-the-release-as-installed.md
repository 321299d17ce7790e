# Release 0.7.0, installed as a user would

`./test` builds nothing as a user does, and leaves out the older formats' programs. Those checks had not been run since the format changed, and Python's client had since moved onto the Rust core. Each was run once, on a machine whose load was 50 to 300. **No fault was found.**

## Older formats

The steps of `scripts/check-previous` were run one by one, at `6ddca86a`. The programs of formats 4 to 6 had been built that day from the same commits and patches, and were linked through `PREVIOUS_FROM`. So `build-previous` compiled none of them here.

| Step | Result |
|---|---|
| The ten tests that need older programs | Pass, one as an expected failure |
| The stored networks of all six formats open, trade on and pass the audit | Pass |
| Python's network that was founded in format 4 | Passes |
| The two expected failures in format 4's source | Fail as expected |

Formats 1 to 3 were opened by `harbourline-format-4`, as an operator's would be. Their own programs were not run.

## Installing

Each program ran `dev --demo`, and then sold, bought, saved the certificate and verified it. Python ran the manual's first example, and verified its certificate.

| How | Commit | Result | Build, in processor minutes |
|---|---|---|---|
| The README's command, in a fresh clone, with a Rust that has no WebAssembly target | `6ddca86a` | Trades and verifies | 33 |
| `cargo install --locked --profile quick --git URL harbourline` | `b0c4d94c` | Trades and verifies | 25 |
| `scripts/release`, and then its archive alone | `6ddca86a` | The script's own checks pass. It trades and verifies. | 48 |
| The archive's wheel, in a new environment with no Rust in its path | `6ddca86a` | Trades and verifies, and CCXT imports | |
| The archive's JavaScript package, in a new project | `6ddca86a` | Installs and imports. It did not trade. | |
| `pip install 'harbourline[ccxt] @ git+URL#subdirectory=clients/python'` | `179b9691` | Trades and verifies | 12 |

**No build had LTO.** The archive's also had 16 units of code, and so none of the trained counts. Its older programs were the linked ones, and its call of `check-previous` was left out. So this shows that the packaging works, and not that the true release build does.

pip 23.2 rejects `git+file:///path` in that form, since the URL has no host. `git+file://localhost/path` works. The wheel is tagged `linux_x86_64`, so it states no oldest glibc. No source distribution and no container was built.

## Names

The crates, both packages, the archive and the changelog's heading all say 0.7.0, and `--version` adds `(wire 5, format 7)`. The archive has `harbourline-format-4`, `-5` and `-6`, which are the names that the peer, the manual and the changelog use. They call themselves 0.1.0, 0.5.0 and 0.6.0, each `+export`.
