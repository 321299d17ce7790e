# The page's ciphers

A seal needs BLAKE3, ChaCha20-Poly1305 and a key's Montgomery form, which WebCrypto lacks. The page had its own, in 108 lines that nobody else had reviewed and that took no care over timing.
They now come from `@noble/ciphers`, `@noble/hashes` and `@noble/curves`. The seal of the shared vector is unchanged.

| How to carry them | Why not |
|---|---|
| Run npm from `build.rs` | `cargo install` would need Node.js and a registry. |
| Load them from a CDN | The page would take a third party's word for its code. |
| Commit the packages' own files | They import each other by bare names, which needs an inline import map and so a looser content policy. |
| Commit one bundle | Chosen. |

`noble/build.js` makes `site/noble.js` with esbuild, unminified and with the three licences at its head. `web/check` builds it again from the lock file, and fails on any difference.

**Cost.** 117 KB in place of 5 KB, in the program and in each load of the trading page.
