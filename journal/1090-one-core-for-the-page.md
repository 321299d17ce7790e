# How the page's core reaches a user with no WebAssembly toolchain

The page had a third encoder and sealer, and verified nothing itself. A trial had run the whole Rust client as WebAssembly, and filled 1,200 of 1,200 sealed orders from Node and Chromium. But `cargo install` must still give a page that trades, with only Rust and a C compiler.

| Option | Outcome |
|---|---|
| Commit the built module | Rejected. It is 4 MB, and goes stale at each change to the client or the wire. A check for that would fail whoever made the change, and without one the page would break silently. |
| Build it in `build.rs` | Rejected. It needs the target, and adds 6 CPU-minutes to an install. |
| Download a released module | Rejected. A clone between releases has none that fits. |
| Keep the old page for `dev` | Rejected. Two pages, and the encoder stays. |
| Run the same core natively, behind the same page | Built. |

`crates/calls` is the whole binding: JSON messages in, JSON messages out, and a request to the host for each signature. `crates/wasm` puts about 100 lines around it for JavaScript, and `crates/page` about 70 for a WebSocket on loopback. The package and the page are the same files either way, and the key stays in the browser. Since `calls` also builds natively, the workspace's ordinary checks show whoever changes the client that they have broken it.

The JavaScript has JSDoc types and no build step for the same reason: the program serves the source as it is. The only generated file in the repository is `calls.d.ts`, which depends on nothing outside `calls`. The only copied one is the chart library, which the build compares with its release.

**A broker's page is gone.** It showed markets on that broker's word, with its own code to follow a book. Serving the new one would have put a whole client for each stranger inside a peer. The fill explorer now shows the records of the certificate, and no longer searches whole commits for the steps before them, which a private network never allowed. Its roll call of members went too, since a client that has only URLs cannot dial them.

**The toolchain.** `scripts/wasm-toolchain` tries rustup, and then conda-forge, which has the target for 1.96 but not 1.95. Both ways were run. `wasm-bindgen`'s library is built from our lock file as a small program, since its command line is not on conda-forge, and must match the crate's version exactly. I had expected rustup to fail on the development machine, and it worked.

Python [followed](1330-python-on-the-core.md).
