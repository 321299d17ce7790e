# Dependencies: pins, features and one TLS provider

## The library did not compile in a new program

A program that depends on `harbourline-client` by git URL has no lock file of ours. We pinned the four `commonware` crates that we call, but they accept any
later release of their own helpers, and `commonware-utils` then fails with E0404. All ten are now pinned. `scripts/check-library` builds the manual's example
outside the workspace: it fails on `e491091`, and passes now.

## The signature library keeps its default feature

The plan was to turn its unused features off. It has one, `std`, and the curve crate passes that on to all the rest. Without it `types` builds 105 crates in
place of 143. But the AVX-512 code is compiled only with `std`, since it asks the processor what it has.

`cargo run --profile quick -p harbourline-types --example signatures`, in µs for a signature, on a busy machine with AVX-512 IFMA. Two alternating runs each:

| | With `std` | Without |
|---|---|---|
| Sign | 6.4, 6.6 | 13.5, 26.2 |
| Check one | 14.4, 15.2 | 43.9, 63.1 |
| A batch of 3 | 13.4, 13.7 | 45.8, 60.1 |
| A batch of 512 with 4 keys | 2.3, 2.5 | 9.2, 13.5 |

So checks would cost three to four times as much, on every hop of an order, to save 38 crates of a build. The feature stays. A build for WebAssembly can turn it off by itself.

## TLS

`rustls` has deprecated `ring`, and the signature library builds `aws-lc` in any case, so that is now the one provider. Links offer only X25519. If P-384 is offered at
all, this `rustls` prefers it: an earlier trial measured a hello at 7.5 times X25519's cost, and 80% of the processor time of a start. Links have no post-quantum
exchange, as before. HTTPS to servers that we do not choose keeps the provider's defaults.
