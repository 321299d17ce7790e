# Python binds the Rust crates

Python had its own encoding, certificates, seals and dispute proofs, so each change of format was written twice.

| Option | Outcome |
|---|---|
| Bind the whole Rust client | Rejected. It speaks the peers' own protocol. Python promises brokers' URLs, proxies and TLS, and its tests of lying brokers lie over HTTP. |
| Bind only hashes and signatures | Rejected. The formats would stay written twice. |
| Bind types, verification, facts and seals, and keep transport in Python | Built. |

`crates/python` has one table from Rust's types to Python's dataclasses, so the type hints and `match` patterns stay. A new field is one word there and one line in Python, and does not compile without the first.
A record that Python has no use for crosses as `Opaque` bytes. The change added 1,954 lines and removed 2,395, and the only dependency left is aiohttp.

**Costs.** An install from source needs Rust, and takes 5 to 7 minutes of CPU. The wheel, of 2 MB, is for one platform. Retries, paging and streams are still written in both languages.
So that the tests build nothing twice, `clients/python/check` uses the library that cargo has built, and only `scripts/release` builds the wheel.
