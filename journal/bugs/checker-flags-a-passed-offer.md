# The checker saw a match pass a better offer

**It was the checker's fault.** The ledger was right.

**How it showed.** `harbourline-check run --assets 4 --traders 8 --seed 4 --seconds 20 --rate 8 --operators --spread --delay-ms 10` broke "best offer first" in 1 run of 8. With `--rate 40` and other seeds, 8 of 16 did.

**Cause.** In one match, a leg took one lot of an offer. The next leg was its owner's, so the offer gave way (O6), and the legs behind went past it, as they would on an instant exchange.
A later ioc took another lot before the offer closed, which J7 allows. The checker took that claim as proof that the offer had been free for the match.

**Fix.** The checker lets a match, and nothing else, pass an offer whose claims show that it had given way. That explains all 76 flags in the nine saved records. Its tests of forged records still find a passed offer.

**What it no longer sees.** An offer that has once given way is excused from all later matches, though it comes back if its fill is aborted. [The audit does see that](audit-passes-a-jumped-claim.md).

**A wrong turn.** The first flag was left untraced since five more runs passed. Five times the rate made it common.
