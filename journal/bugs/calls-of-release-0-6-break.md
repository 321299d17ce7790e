# Five calls of release 0.6.0's Python client raised, with no upgrade step

**Fixed.** A tester found them with `clients7-programs-of-the-last-release-break`. No file or known issue had them, until [every script was run again](../2020-every-row.md).

All came with Python's move onto the Rust core.

| Call | Cause | Now |
|---|---|---|
| An edit with only `full_size`, or only a new client id | Neither counted as a change. | Both do. |
| `fetch_claims` of an offer that its group has forgotten had no sizes. | Only the offer's fate gave its market. | History gives it. |
| `limit=sys.maxsize` | The core's limit has 32 bits. | Python lowers it to 2^31 - 1. |
| `certificate_file` of no certificates | The joined file was verified, and proves nothing. | It is returned. |

**Cost.** One search of history for such an offer. A caller that may not read the order still gets no sizes. The list of claims does not have 0.6.0's `in_doubt` back.

**Tests.** Python's `test_edge_calls.py`.
