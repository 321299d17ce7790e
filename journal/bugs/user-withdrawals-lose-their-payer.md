# Small withdrawals reached the issuer with no payer

**Found by** using the exchange as an issuer would.

**How it showed.** Of 300 withdrawals of EUR 20, 44 were one sum in the issuer's statement. The customers were debited, and the issuer could not tell whom to pay.

**Cause.** The rule against dust (O15) took the reserve for any payee, and everything below a bond for dust.

**Fix.** A withdrawal is listed or refused, and never pooled. For every payee, only the tiniest transfers are dust. See [entry 257](../257-dust-and-its-payers.md).

Withdrawals that were pooled before the upgrade are in their payers' histories, as `Trickled` records, and in the group's whole commits.

**Tests.** In `market` `room`: `a_withdrawal_names_its_payer_or_is_refused_and_a_flood_of_them_is_bounded` and `a_flood_of_dust_does_not_take_the_payer_from_a_small_payment`.
