# After the guide's steps for a leaked reserve key, withdrawals count as dust

**Open.** A tester found it with `user7-closed-reserve-makes-withdrawals-dust`.

**How it showed.** An issuer closed its reserve of EUR 10^12, and moved that to a new account. Past the 256th payment of EUR 15 to that account in a day, those with a memo were refused as `too_small`. Those with none were paid, but shown as one sum, with no payer.

**Cause.** A bond is a 200-millionth of all that is outside the reserve (O13), and a payment under it is dust (O15). Moving the unissued supply raised it from a cent to EUR 5,000. The new account is no reserve, so it pools dust. No fix was tried.

**Test.** Python's `known_issue_withdrawals_go_on_after_a_leaked_reserve_is_moved`.
