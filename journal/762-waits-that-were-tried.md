# Waits and refusals that were tried, and left out

Each was built and run on the ledger. `trials/line-waits.patch` has them, each behind a variable.

| Bug | Tried | Its own test | Why it was left out |
|---|---|---|---|
| [An ioc passes an order that claims](bugs/ioc-passes-offer-that-claims.md) | Wait for every such order | Passes | 9,732 of 14,091 claims waited between sites. Two keys' 24 small gtcs had another's ioc fail, and a plain load had a line refused. |
| [A cancel passes a long order](bugs/end-passes-order-behind-many-own-offers.md) | Hold ends without limit | Passes | Two keys that trade 30,000 one-lot offers held another's cancel for 12 s, and more hold it longer. |
| [Small offers hold a line](bugs/line-held-by-small-offers.md) | Keep no place between fills after 1.5 s | Passes | Later claims then pass any large order. |
| [A place holds up takers](bugs/place-holds-up-takers-at-no-cost.md) | No place behind the owner's earlier end | Passes | A second key that takes the old offer has the same effect. Honest edits lose their places. |
| [Keys have others' edits refused](bugs/one-key-has-others-edits-refused.md) | Every owner may have one place | Passes | In [760](760-a-place-for-every-edit.md)'s load, takers' median doubled. Each of ten seeds refused some, from 7 to 3,318. |
| [A gtc that crosses nothing is frozen](bugs/record-kb16-cut-off-keeps-locks.md) | It only asks, and claims if it meets an offer | Passes | A later ioc then has that offer, with no fault. |
| [A match has 64 offers](bugs/match-pairs-by-price.md) | Always 1,024 | Passes | That only moves the limit, and one lot reserves 1,024 offers. |
| [Rival sweeps all lose](bugs/panel-kb19-rival-sweeps-all-lose.md) | An old sweep may queue among waiters | Fails | Takers under siege also waited too long. |
| [A short cut has takers refused](bugs/short-cut-has-a-line-refused.md) | Every claim has 3.5 s | Fails | 68 of 2,169 takers still failed, against 357. |
