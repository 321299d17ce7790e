# One way to write an account

**Problem.** Half of the transfers to a lower-case account with one wrong digit were [paid and lost](bugs/mistyped-account-is-paid.md). The page had been mended once, by calling `checksummed` in more places.

| Option | Mistyped transfers that are still paid | Why not |
|---|---|---|
| The ledger refuses points outside the prime-order group | 1 in 16 | It is kept, but is not enough. |
| That, and every account is written with its checksum | 1 in 16 of those that were stored or derived in lower case | The same. |
| That, and the page and a terminal ask for the checksum | The same, from scripts and libraries | People paste accounts into scripts too. It would have broken no program, and passed the tester's script unchanged. |
| Pay a lower-case account only if it exists | None | A private network cannot be asked, and a refusal by the ledger would tell strangers who has an account. |
| **Every interface asks for a payee's checksum** | About 1 in 2^24 | Chosen. It breaks programs that have stored a payee in lower case, with a refusal that says what to do. |

The refusal does not print the right capitals, since those would be pasted back. `key show --account` gives them, for an account that is known to be right.

**What nearly went wrong.** Changing `Display` changes every name that was made from a key. An archive's folders and the CCXT connector's notes of unanswered edits were such names, and keep plain hex. Two tests of privacy searched lower-cased text for an account, and would have passed with any leak.
`Newcomer::check` also reads stored assets, so it keeps the old test of a key. Otherwise a network that had admitted a mistyped reserve would not have opened.

**Not done.** Point halving tests the group in about three square roots, against some 250 doublings. It needs field arithmetic that the library does not export.
