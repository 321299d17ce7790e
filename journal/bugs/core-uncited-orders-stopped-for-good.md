# One stop barred a signer that cites no height for good

**Found by** independent tests of the core (`core-uncited-orders-stopped-for-good`), of the clients (`clients-one-stop-bars-old-signers-for-good`) and of upgrades (`ops-upgrade-bars-format-2-programs-for-good`). No release had it.

**How it showed.** After one cancel-all or fired switch, every order from `prepare --time` or in format 2's form was refused as `stopped`, however late. After one revocation its grant was `superseded`.

**Cause.** The [fix for fast clocks](core-stop-forgets-order-of-fast-clock.md) never forgot a stop. Its cost had been written down as an upgrade step, but format 2's form cannot cite a height at all.

**Fix.** That rule is undone.

**Cost.** The older bug is open again. It takes a clock that is minutes wrong and bytes that are held back, where this took plain use.

**Since format 5** such a signer is refused from its first day, and told what to add ([entry 230](../230-citations-in-place-of-clocks.md)). Its test went with that.
