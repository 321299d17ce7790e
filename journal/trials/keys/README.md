# Renouncing, changing and recovering keys

[1240](../../1240-changing-an-accounts-key.md) has the design, and [1241](../../1241-what-changes-of-keys-cost-and-broke.md) the cost and a tester's finds.

- `1-keys.patch` applies to `9d6fa1b1`. It has all three features in the ledger, the rows, the audit, the checker's decoder, statements, the Rust
  client, the command line, HTTP, `crates/calls`, TypeScript, the vectors, the changelog and the manual.
- `2-python.patch` has the five Python calls and their tests. It needs the Python client that runs on `crates/calls`, which is not merged yet.
  It also mends a test of that client's that does not compile, and the script that writes its types.

## What it lacks

1. **Python, until that client is merged.** The present one has no such calls, and cannot decode the reason `key_ended`. Its `test_vectors.py` was not run
   with the new vectors, and will probably fail. That is the only reason that this is a patch. Beside the new client, drop the first patch's line in `mirrors.rs`.
2. The first patch passes clippy by itself, but all its tests ran with the new client underneath.
3. Its `calls.d.ts` was merged by hand. Write that again with `UPDATE_TYPES=1`.
4. The TypeScript test passed against `harbourline page`, and never on WebAssembly.
5. Not run: the simulator's and the peer's tests, the command line's other than those of keys, privacy and one joining, the checker's own, and the fuzzer's. The whole of the ledger's passed before the tester's finds were mended, and 152 of them after.
6. Nothing tests a change of keys beside pruned history, or a crash while orders are ending, other than from the ledger's checkpoints.
7. The tester saw the first build. The mends passed two of its three scripts, and the third has a ledger test. Nobody new has tried them.
