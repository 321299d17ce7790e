# A transfer to a mistyped account was paid, and lost

**Fixed.**

**Found by** a tester, with `door7-mistyped-account-is-paid`, and by a test of the page.

**How it showed.** HTTP, CSV files, `--json` and Python gave accounts in lower case, which has no checksum. About half of the transfers to such an account with one wrong digit were paid. And an account, pasted as a secret key, opened another account that anyone who knew the first could spend.

**Cause.** The checksum was a second way to write a key, which each caller had to remember. The ledger asked only that a payee is on the curve. Three readers of secret keys took any 64 digits.

**Fix.** [Entry 1550](../1550-one-way-to-write-an-account.md) has the options.

- A key has one text form, with its checksum.
- `PublicKey::payee` reads every account that is to be paid: of a transfer, a fee, an opening balance or a reserve. It takes none without its checksum.
- The ledger refuses a point outside the prime-order group, for programs that build their own bytes. History of format 7 is audited by the old rule, and a stored asset is still admitted by it.
- A secret key in mixed case is refused. JavaScript has that rule too, since its core never sees a secret.

**Cost.** A program that has stored a payee in lower case is refused until it has the capitals. One that compares accounts from HTTP, files or Python with lower-case text must ignore case. The ledger does one multiplication on the curve for each payee that is not among the 1,024 that it remembers, in place of one square root.

**Left.** An account in lower case still passes for a secret key, since nothing tells them apart. Nothing writes one any more, except a JavaScript signer's `publicKey`.

**Tests.** `no_mistyped_account_is_a_payee_in_any_case`, `an_account_is_no_secret_key`, `nothing_is_paid_to_an_account_that_nobody_can_sign_for`, `an_account_with_no_checksum_gets_no_balance`, and one case in each of the command line's, HTTP's, Python's and JavaScript's suites.
The script's set-up paid a lower-case account, so it is [ported](../trials/finds/door7-mistyped-account-is-paid). It now allows no mistyped transfer at all.
