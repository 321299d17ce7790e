# A memo, and balances that prove themselves whole

**Memo.** It is an extra of the action, so older requests keep their bytes, and the action's id covers it. The payee may not read the payer's request, so the record repeats it in a trailing field.
A transfer with none has no new byte. It has 64 bytes, like a client id, so an extra is no larger in memory. A stranger writes it, so a statement puts a word before it.
An apostrophe only before a symbol, as for client ids, would still let `TRUE` or `March 1` be converted.

**Export.** No ledger has a hash of its state in its headers, or a read that lists its accounts.

| Option | Verdict |
|---|---|
| The audit's balances, which `verify` replays again | Not built. It needs all history, the auditor's key and the network, for every check. |
| A certified list from the ledger | Not built. It gives only the present, in pages from different commits, at the cost of the busiest thread. |
| Each account's last change before the time, and proof that none followed | Not built. That change may be pruned, and an account that never acted has none. |
| Each account's first later change, undone, or a later read | Chosen. It needs no history from before the time, but for tiny payments that were still pooled. |

The supply is fixed, so a list of true balances that sums to it is whole. Where the accounts' names come from then needs no trust.

**What failed.** The first version cut each of the two boundary commits down to its record 0, which history drops if it was a read. That was twice mistaken for history lagging behind.

**Not measured.** It was run on a few accounts only. It holds its evidence in memory, and reads each commit since the time whole.
